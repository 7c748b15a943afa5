# Locks in the servers, for S3

## Problem

S3 has no locks, and a lock that one mount grants by itself is a wrong answer. A lock with a lease cannot be fenced, since OPEN, RENAME and write-back name no lock owner.
So these locks never expire, and something else must end those of a crash.

## Messages

| Option | For | Against |
|---|---|---|
| One request for each `fcntl`, with the POSIX rules in the partition | The partition knows each owner | Splitting and merging become part of the log's semantics. After an expired session, a repeated request can undo a later one. |
| **The mount replaces its whole set on the inode** | A repetition is harmless, and any later change repairs an earlier one. A second local reader needs no commit, and a local conflict no request. | A change is as large as the set, so that is bounded by 1,024 ranges. |

The stored set always covers the granted locks. A lock is stored before its grant. An unlock is local at once, and stored afterwards; the system call waits for that,
and a goroutine finishes it after an interruption. An interrupted downgrade must leave the exclusive range, so a request that also adds a range takes two changes.
One change of a set is in flight, and is repeated with its sequence until it has a result.

A second table indexes the ranges by mode. Without it, each of 3,000 readers of one file would decode the sets of all others.

Each request that adds a range first reads the conflicts. That costs an uncontended lock one read, and keeps the attempts of waiting programs, 20 per second each,
out of the log. A queue of waiters in the leader would save those reads, and need its own failover; it was not built.

The mount's other uses of lock files became spaces of the same sets, so `internal/mount` has each rule once: the marks for a closing descriptor, a starving
writer and SQLite's shared memory, and the waits that detect deadlocks.

## After a crash

**The next mount.** Searching every partition at each mount would cost 3,000 mounts times 400 partitions. So a mount registers in the root's partition before its first lock,
at the hash of its host name, and a new mount reads only that offset. A registration ends after a minute without locks; otherwise machines that never return would fill the table.

A host name alone does not show that a mount has ended: a machine has several mounts, and containers and clones share names. The process must be gone from the
same PID namespace, or the same machine id must have another boot id. In doubt, the lock stays.

A commit of the crashed mount can still arrive. It names the version that it follows, so the release first replaces the version, as the next holder does with lock files.

**The command.** A block fences the host in every partition, but ends at `client unblock`, and a paused mount then resumes with programs that believe in their locks.
A new version would fail only its first commit. So the set stays as a revoked one, and the partition refuses that client's changes of that inode until the mount has released
the file. The check is one length comparison in a partition without locks.

At first a second reader on the same mount got its lock without a request, and so shared a revoked one beside another mount's exclusive lock. It now reads the mount's set.
Only an unlock or a downgrade stays local, since that gives its owner nothing new.

At first `--ended` deleted the sets of a whole host, and so those of a running container beside the one that had crashed. It now needs the id of the mount.

## Open

- A lock request of a mount that has just crashed can commit after the next mount's listing. That lock stays until `rangefs lock release`.
- So does a lock whose mount crashes before a [delayed registration](bugs/lock-needs-root-partition.md).
- A recovery loses or restores sets like any other row. Holders are not told.

## Tests

`TestOwnersOfTwoMountsBehaveLikeThoseOfTheKernel` compares 1,500 random requests with the kernel's locks. `TestLocksExcludeBesideFaultsAndInterruptions` kills servers and
interrupts requests at random points.

That test passed with three planted bugs: an interrupted downgrade that gives up the exclusive range, an unknown outcome taken for a failure, and no flush after an interruption.
Its interruptions rarely met a change in flight. `TestInterruptedDowngradeKeepsOnlyTheFormerLock` and `TestRequestThatCommitsAfterItsTimeoutLeavesNoLock` fail with them.
