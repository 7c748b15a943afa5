# Single mutations never completed on slow disks

Found by an independent tester. With syncs of 750 ms, one caller timed out on a mkdir below a sealed partition, on an exchange or
replacement of a directory, and on a rename over a symbolic link that had been followed.

## Cause

An attempt had 700 ms. The prepare that allocates never got an extension. The prepares after that of the edge's partition got the expired context.
A batch that was refused after its deadline failed its members, whose retries joined a batch again instead of running alone.

## Fix

An attempt has no timeout, and a repeated request joins it. See [the design](../transaction-progress.md).

## Test

`TestEveryMutationCompletesAloneWithHighLatencies`, `TestMkdirBelowSealedPartitionCompletesWithHighLatencies`.
