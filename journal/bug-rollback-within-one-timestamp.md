# A rollback within one timestamp of the storage is missed

## Found by

An independent tester of the backup's fixes, a model.

## Symptom

On storage with whole seconds, a mount crashed, and the storage was rolled back to a snapshot from the second of the last commit. The file
had its former bytes, padded with zeros.

## Cause

The content file has its [committed time](bug-rolled-back-data-directory.md), and the generation had not risen yet.

## Open

[A check of the size](bug-short-content-file.md) found this case, but refused an intact file. Comparing the checksum at every `open` was not
tried: within a restore, it has [refused intact files](bug-checksum-refuses-intact-file.md) at that precision.

## Cost

None.

## Test

`TestKnownBugRollbackWithinOneTimestampIsMissed`
