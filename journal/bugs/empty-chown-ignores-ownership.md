# `chown(-1, -1)` of another user's set-ID file succeeded

## Found by

A developer, a model.

## Symptom

The call succeeded and kept the bits. ext4 gives `EPERM`.

## Cause

The kernel sends a SETATTR without fields. It sends the same before that user's write, which must succeed.

## Fix

The mount reads the caller's system call. A chown that would clear a bit of another user's file gives `EPERM`, and changes nothing.

Open if the mount cannot read the system call: refusing every such request would refuse writes too.

## Cost

For callers other than root, such a request reads `/proc`, and such a chown also reads the inode.

## Test

`TestChownWithoutIDsNeedsOwnershipToClearSetIDBits`, `TestKnownBugInvisibleEmptyChownSucceeds`.

## Outcome

Still open while the file is open for writing. c6f58a9e made its test an ordinary one that accepted this behaviour. It is an expected failure again: `TestKnownBugInvisibleEmptyChownSucceeds`.
