# A write that waits for a stopped mount blocks readers

## Found by

An independent tester of the mount's fixes, a model.

## Symptom

While an append waited for the size lock of a stopped mount, `open`, `read` and `rename` of that file hung on the healthy mount too.

## Cause

The write held the mount's own lock of the file during the wait.

## Fix

After 250 ms, a write or truncation continues its wait without that lock.

## Cost

Each waiting write can delay the other calls by 250 ms.

## Test

`TestSizeLockWaiterDoesNotBlockReaders`.

## What remains

If the healthy mount has uncommitted writes to the file, its `open` and `stat` need their commit, and so the size lock.
`rename` and `unlink` wait in the kernel, for the inode lock that the write holds.
`TestKnownBugSizeLockWaiterBlocksRename` shows that.

## Outcome

Mechanism replaced in c6f58a9e, by [immutable objects](../mount-on-immutable-objects.md): the size lock is deleted (`TestMountThatStallsInCommitBlocksNoOtherMount`).
