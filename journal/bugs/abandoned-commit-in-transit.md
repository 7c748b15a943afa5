# The commit of an abandoned close overwrote later bytes

## Found by

An independent tester, a model.

## Symptom

After a cut of 0.5 to 1.4 s, the bytes of a job that had been killed in its `close` replaced those of its retry.

## Cause

The first attempt was unconditional, and TCP delivered it ahead of its cancellation.

## Fix

Every attempt names the version that it follows. [The design](../conditional-commits.md) has the options.

## Test

`TestChangeInTransitDoesNotUndoTheRetry`, and the killed jobs of `TestMountsEqualAModelUnderFaults`.
