# Several partitions exceed an inode quota

## Found by

A review of the project's records, by a model.

## Symptom

A quota of 1,000 was exceeded by 5,510 with 8 open partitions.

## Cause

Each partition may use all that remained at the last heartbeat.

## Open

Dividing the remainder by the number of partitions was tried and dropped: creates then got `EDQUOT` below the quota
(`TestBurstWithoutManagersUsesTheRemainderOncePerPartition`). The managers would have to grant shares and reclaim unused ones.

## Cost

None.

## Test

`TestKnownBugQuotaIsExceeded`.
