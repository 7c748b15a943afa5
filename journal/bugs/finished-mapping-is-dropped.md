# The mapped writes of a job that had exited were dropped

## Found by

An independent tester, a model.

## Symptom

The storage stalled for 4.5 s. The job of another tile called `ftruncate` with the same size, and the first tile stayed zeros. The fix for killed jobs' mappings
had caused this.

## Cause

Any truncation dropped an abandoned write-back, and only the log said so.

## Fix

Only one that removes bytes does, from cluster version 4 on, and `sync MOUNTPOINT` reports the drop.

## Test

`TestAbandonedWriteBackSurvivesATruncationThatRemovesNothing`.
