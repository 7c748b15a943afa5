# `fsck` did not compare a partition whose replica was moving

## Found by

An independent tester, a model.

## Symptom

`fsck` warned "partition 201 at server-37 was not compared: no snapshot" on a healthy cluster. `TestGrowthStorm` failed on it once.

## Cause

The route lags a change of members, so it can list a replica that has left its group before the freeze, or that joined by a Raft snapshot after it.

## Fix

A comparison in which a server answers without a snapshot is repeated on a new cut, up to three times. An unreachable server is still a warning at once.

## Cost

Up to three more cuts, a second apart.

## Test

`TestFsckComparesReplicasThatMove`
