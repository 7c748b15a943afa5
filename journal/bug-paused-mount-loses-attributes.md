# A paused mount loses the extended attributes of its unlinked files

## Found by

A developer, a model.

## Symptom

After a pause of 90 s, such a file has its contents but no extended attributes.

## Cause

[The mount's copy of the inode](bug-paused-mount-loses-unlinked-file.md) does not hold them.

## Fix

Open; none was tried.

## Cost

None.

## Test

None.
