# Calls on stalled storage ignored SIGKILL and `--timeout`

An independent tester stalled the data directory. Jobs in `read`, `flock` and `fstatvfs` were alive 20 s after SIGKILL, and so was one that exited with an `fcntl` lock.

These requests made their system calls on the storage in their own goroutine, where no context ends them. They now run in another one (`blocking.Run`), and the request replies when its context ends.

- A read has its own buffer, which is not reused after such a reply.
- A lock that the storage grants afterwards is released again, before the next request on that file. The owner's earlier ranges keep their types. Refusing to abandon a lock request was the
  alternative, and is the bug.
- An unlock and a downgrade take effect later. A downgrade cannot be undone, since another mount may have taken the range.
- At most 1,024 calls outlive their callers, since each keeps a thread. Further ones wait, interruptibly, before they start.

It costs three goroutines for a lock, and one for each read of an object, [except in a direct read](../cost-of-version-4.md#reads-without-a-goroutine). Not covered: the temporary files for clean pages beyond 256 MiB, and the release of a closed file, for which no program waits.

Tests: `TestCallsOnStalledStorageTimeOut`, `TestAbandonedCallsLearnOfItAndAreBounded`.
