# An `unlink` gave `ESTALE` after moves of its ancestor

## Found by

One failure of `TestHistoryThroughTwoMounts`.

## Symptom

The same mount had moved an ancestor away and back. 60 repetitions of the test passed.

## Cause

Unknown.

## Fix

Open, with no attempt.

## Cost

None.

## Test

None shows it reliably.
