# A rebuild of the managers during a move leaves a stray replica

Open. It loses no data, and is a remainder of [an earlier bug](rebuild-revives-discarded-replicas.md).

## Found by

An independent checker of the promises, a model, at 4618ab10. ffc79002 has it too.

## Symptom

After `server drain`, a loss of the managers, `--rebuild-from` and `server resume`, `fsck` exited with 1 and `stray_replica`, even for another file system.
That still held after a minute and after failovers of the managers, while `status` said healthy. With processes it is a race, which showed in the 2nd round, and with ffc79002 in the 7th.
Six rounds passed in which the manager restarted with its state.

## Cause

By reading: a rebuild forgets the moves and the pending deletions. `hasExcluded` allows the deletion of an unlisted replica only if the group has a member with a higher replica id.
The target of the last move has the highest id, so its replica stays until the partition's next move.

## Fix

Untried: also delete an unlisted replica whose id is below the partition's `NextReplicaId`, if the group serves in a durable configuration without it.
That widens the rule for deleting replicas, and no time was left for an independent test. A rebuild raises `NextReplicaId` by a margin, so the comparison would hold for nearly every replica.
The fix must show that the other conditions suffice to keep one that a stale configuration merely does not list yet.

## Test

`TestKnownBugRebuildLeavesAStrayLearner` avoids the race: the target is down while its move is cancelled, and returns for the rebuild. The replica stayed in 400 of 400 runs,
and in 0 of 10 if the managers kept their state.
