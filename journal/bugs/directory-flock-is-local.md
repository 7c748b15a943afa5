# `flock` on a directory and inotify cover one mount

## Found by

A review of the project's records, by a model.

## Symptom

Two mounts both get `LOCK_EX` on one directory. inotify reports nothing that other clients do.

## Cause

In Linux 6.12, `fuse_dir_operations` has no `flock`, so the system call uses `locks_lock_file_wait` and sends no request.

## Open

No reply can make the lock right or make it fail: it needs only a descriptor that is open for reading, as every listing does. The
test confirms this on Linux 7.3. A watch could be refused from the caller's system call, but it is right for this mount's changes, and
that would break every program that watches them. Lock a regular file.

In an experiment on Linux 7.3, the mount process was stopped with SIGSTOP. An `fstat` waited for it, but `flock` and `fcntl` locks of a directory succeeded in 0.01 ms.

## Cost

None.

## Test

`TestKnownBugDirectoryFlockCoversOneMount`.

## Outcome

Still open. c6f58a9e made its test an ordinary one that accepted this behaviour. It is an expected failure again: `TestKnownBugDirectoryFlockCoversOneMount`.
