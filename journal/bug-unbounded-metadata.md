# A server can still pass its memory limit

## Found by

An independent tester of the Go API, and a review of the records, both models.

## Symptom

Renames to longer names, small connections, the snapshot of a lagging voter and changes during a dump can pass the memory limit. A
file system with an inode quota can store 1 MiB of extended attributes per inode, and so exhaust the servers of others. Managers
have no limit.

## Cause

The quota counts only inodes, and the memory bounds exempt these.

## Open

Parts are fixed: `bug-xattrs-unbounded.md` and `bug-deep-move-times-out.md`. Refusing renames to longer names at the limit was tried
and dropped: renames are promised to continue there (`TestFollowerNearItsMemoryLimitStopsGrowth`). No fix of the rest was tried.
A voter that refuses its snapshot can cost its group the majority.

## Cost

None.

## Test

`TestKnownBugRenameGrowsAtTheMemoryLimit` and `TestKnownBugVoterTakesSnapshotWithoutMemory`. The other cases have no test.
