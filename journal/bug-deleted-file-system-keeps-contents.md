# Contents stay after `fs delete`

## Found by

An independent tester of the mount, a model.

## Symptom

No content file is reclaimed.

## Cause

A deleted file system has no queue of deleted inodes.

## Open

Deleting them was rejected, since a restore needs them. See [bug-contents-leak.md](bug-contents-leak.md).

## Cost

None.

## Test

`TestKnownBugDeletedFileSystemKeepsContents`.
