# One full server emptied the trash

## Found by

A review of the project's records, by a model.

## Symptom

Once the live data of one server made creates fail, the trash of its partitions was purged entirely, on all their replicas.

## Cause

The budget of the trash was zero then, so that removals would free memory. That needs only a bound on the trash.

## Fix

The minimum of 1% of the limit stays, up to a usage of 98%. The memory state already ignores 3% of trash, so creates resume at the same point as before. Every removal beyond that 1% frees memory,
and the purge takes from the file systems that hold most, so an idle one keeps its latest removal.

That a server shortens the trash to its budget is [the rule](../memory-accounting.md#what-the-limit-still-refuses), and `status` reports it.

## Test

`TestFullServerKeepsTheLatestRemovals`, `TestLackOfMemoryOnAFollowerPurgesTheOldestTrash`.
