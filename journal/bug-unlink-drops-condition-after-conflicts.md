# After 16 conflicts, an unlink can delete an open file

## Found by

An independent review of the journal, by a model.

## Symptom

By reading: the file's descriptors would give `ESTALE`. It was not reproduced.

## Cause

So that it cannot starve, the call [drops its condition](bug-unlink-retains-wrong-inode.md) on the removed inode.

## Fix

Open; none was tried.

## Cost

None.

## Test

None.
