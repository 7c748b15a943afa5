# A slow server kept its busy leaders

Found by an independent tester. With syncs of 850 ms on one server, its partitions moved after up to 18 s instead of 5 s.

## Cause

A transfer waited 1 s for the leader's entries to apply, and those of a busy leader need two of its syncs. Each failure let new entries in.

## Fix

That timeout does not run while the transfer waits for the leader's own disk, unless the disk is stalled or the other voters lack a faster majority.

## Test

`TestTransferWaitsForTheLeadersOwnSyncs`.
