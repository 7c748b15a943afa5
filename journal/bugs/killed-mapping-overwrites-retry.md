# A killed job's mapping overwrote the output of its retry

## Found by

An independent tester, a model.

## Symptom

A job closed the descriptor of its shared mapping, and was killed while its link was cut. Its stores later replaced the bytes of its retry.

## Cause

Only a FLUSH that gave up restricted a commit, and such an exit sends none.

## Fix

The write-back waits for its commit for up to 3 s, and the RELEASE abandons what is left. [The design](../conditional-commits.md) has the options.

## Test

`TestChangeInTransitDoesNotUndoTheRetry`, and the killed jobs of `TestMountsEqualAModelUnderFaults`. `TestWriteBackFollowsEarlierChangesThatItsViewLacks` covers
the exit without a fault.
