# A refused `unlink` just after a `stat` discards the dentry

## Found by

An independent tester of the fixes, a model.

## Symptom

After a `stat` of another link by another process, descriptors show "(deleted)", and a mount point can be unlinked.

## Cause

[The fix for refused removals](bug-refused-removal-discards-dentry.md) does not cover this case.

## Fix

Open, with no attempt.

## Cost

None.

## Test

None.
