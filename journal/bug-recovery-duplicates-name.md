# A recovery can leave two names with one link

## Found by

A developer, a model.

## Symptom

Removing either name deletes the file.

## Cause

The recovery lost the source side of a rename.

## Open

`fsck --link-orphans` repairs it, but an earlier removal still deletes the file. See
[bug-recovery-leaves-one-sided-operations.md](bug-recovery-leaves-one-sided-operations.md).

## Cost

None.

## Test

`TestKnownBugRecoveryDuplicatesName`; `TestDuplicateNamesAreRepairable` for the repair.
