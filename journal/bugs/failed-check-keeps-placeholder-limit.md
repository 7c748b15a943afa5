# A failed check kept the placeholder of a limit of bytes

## Found by

A model, by reading.

## Symptom

If a quota's partition failed within a second of announcing a new limit of bytes, the directory's files in other partitions could not grow until it returned, however far below the limit.

## Cause

The announcement stores a limit of zero, which makes a growth wait for a check. A failed check committed the stored state as its result.

## Fix

A failed check drops a limit of zero. A limit that was confirmed as reached has its own flag, which stays.

## Test

None any more: a failed check [now stores nothing](quota-stays-reached-in-outage.md).
