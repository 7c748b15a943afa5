# Contents stay after `fs delete`

## Found by

An independent tester of the mount, a model.

## Symptom

No content file is reclaimed.

## Cause

A deleted file system has no queue of deleted inodes.

## Open

The manual replaces a file system by `fs delete` and `load` over the same data directory, and a dump holds no contents. Neither the cluster nor
a mount can know whether a dump still exists, so any automatic deletion could destroy the only copy. See [contents-leak.md](contents-leak.md).

## Cost

None.

## Test

`TestKnownBugDeletedFileSystemKeepsContents`.

## Outcome

The contents still stay, by design. Since c6f58a9e, `gc --deleted-file-system` frees them, and `fs delete` names that command (`TestDeletionNamesTheCommandThatFreesTheContents`).
