# The restart of a server empties the trash

## Found by

An independent tester.

## Symptom

With the trash at its steady state, a server that returned after 25 s reached 91 to 97% for a moment. 152 MiB of trash became 8 to 19, and creates failed with `ENOSPC`.

## Cause

It held the old trash of some replicas beside the new trash of others, and one tick at 90% purged everything.

## Fix

Only an excess is purged. The trash of a replica that lags does not count toward the budget, and snapshots that add bytes wait for it to shrink. See [memory by use](../memory-accounting.md).

## Test

`TestReturningServerPurgesNoTrashThatItsPeersKeep` and `TestReplicaThatAwaitsASnapshotIsNotUpToDate`.
