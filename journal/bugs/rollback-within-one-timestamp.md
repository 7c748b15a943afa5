# A rollback within one timestamp of the storage is missed

## Found by

An independent tester of the backup's fixes, a model.

## Symptom

On storage with whole seconds, a mount crashed, and the storage was rolled back to a snapshot from the second of the last commit. The file
had its former bytes, padded with zeros.

## Cause

The content file has its [committed time](rolled-back-data-directory.md), and the generation had not risen yet.

## Open

[A check of the size](short-content-file.md) found this case, but was undone, since it refused intact files.

Another attempt compared the checksum at every `open` of a file with its committed time and no counted
writer. It refused an intact file that the released mount had overwritten in that second and not yet committed. Such a write leaves the same
content file and inode as the rollback, so no check at `open` can separate them. Raising the generation in each commit was
[tried earlier](rolled-back-data-directory.md): every `close` of the file system then needs one lock and the root partition.

## Cost

None.

## Test

`TestKnownBugRollbackWithinOneTimestampIsMissed`

## Outcome

Mechanism replaced in c6f58a9e, by [immutable objects](../mount-on-immutable-objects.md): a file whose objects a rollback has removed gives `EIO` (`TestRollbackAfterCrashShowsNoFormerContents`).
