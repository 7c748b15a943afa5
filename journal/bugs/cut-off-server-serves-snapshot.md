# A server that was cut off served a deleted snapshot, also to a blocked host

## Found by

An independent tester, a model.

## Symptom

An idle leader lost its links to the other daemons. After `snapshot delete` and `client block` had succeeded, it still answered every read of the snapshot.

## Cause

A replica that had the snapshot skipped the read barrier, because the data of a snapshot never changes. Its existence and the client rules do.

## Fix

A read of a snapshot passes the barrier of every other read, and only the leader serves it. The other reads without a barrier were checked: they return only hints or a log index, which a later request verifies.

## Cost

One confirmation by a follower for each batch of reads, as for the live file system, and the partition needs a majority. Followers no longer build views of snapshots.

## Test

`TestCutOffReplicaDoesNotServeADeletedSnapshot`.
