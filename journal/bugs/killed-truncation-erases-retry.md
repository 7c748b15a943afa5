# A killed job's truncation erased the output of its retry

## Found by

An independent tester, a model.

## Symptom

A job called `ftruncate` while its link was cut, and was killed. When the link returned, the file that its retry had synced on another mount became empty.
`ftruncate` and `fallocate` also ignored `--timeout`.

## Cause

The mount detached the truncation from its caller, and repeated it without a condition or a bound.

## Fix

A truncation, also that of a file which is not open, names the change time. It is cancelled when its caller is interrupted or the timeout passes. [The
design](../conditional-commits.md) has the options.

## Test

`TestChangeInTransitDoesNotUndoTheRetry`, and the killed jobs of `TestMountsEqualAModelUnderFaults`. `TestTimeoutBoundsChangesOfTheSize`.
