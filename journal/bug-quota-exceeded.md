# Several partitions exceed an inode quota

## Found by

A review of the project's records, by a model.

## Symptom

A quota of 1,000 was exceeded by 5,510 with 8 open partitions.

## Cause

Each partition may use all that remained at the last heartbeat.

## Open

No fix was tried, for lack of time. The managers would have to grant shares.

## Cost

None.

## Test

`TestKnownBugQuotaIsExceeded`.
