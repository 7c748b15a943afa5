# Close beside a large Append committed a part of it

## Found by

An independent tester, a model.

## Symptom

In Go, an `Append` of over 8 MiB failed with `fs.ErrClosed`, and the file had its first parts.

## Cause

`Close` ended the append without regard to the call that was adding to it.

## Fix

Only that call ends or discards it.

## Test

`TestCloseBesideALargeAppendCommitsNoPartOfIt`.
