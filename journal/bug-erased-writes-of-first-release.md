# A mount erases the writes of a mount of the first release

## Found by

An independent tester of the mount's fixes, a model.

## Symptom

During a rolling upgrade, a range that the earlier mount had written past the size read as zeros, although its `fsync` succeeded.

## Cause

A commit kept the mark of [uncommitted writes](bug-extension-shows-abandoned-writes.md) whenever bytes remained past the size. The next
write found the mark without a lock, and erased them.

## Fix

The mark is a count of writers, in the three execute bits, so it outlasts the commits only if a writer has crashed.

## Cost

Two more storage locks per commit.

## Test

`TestSizeCommitKeepsWritesOfFirstRelease`.

## What remains

Such writes are still erased after the crash of a newer writer of that file, or after seven newer mounts wrote it at once.
`TestKnownBugCrashErasesWritesOfFirstRelease` shows that. Such a mount leaves no lock or record, so the storage and the inode are the same as if
the crashed mount had written those bytes. Keeping them brings back the other bug on every upgraded store. Recording the end of each write
would tell most cases apart, for a synchronous storage call per write; that was not tried.
