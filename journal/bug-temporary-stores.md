# A start on empty directories leaves partitions unavailable

## Found by

An independent tester of the operator's tools, a model.

## Symptom

All servers ran for 5 s on empty directories, and then on their real ones. The cluster stayed unavailable.

## Cause

The managers took the empty stores for replaced disks, and placed new partitions on them. Those have no replica once the real
directories return.

## Open

No fix was attempted, for lack of time. One to try: refuse a new store under a known name while a partition needs the old store
for its majority. That first needs a way to [give up a partition](bug-partition-without-replicas.md), or servers whose disks are
really lost could never rejoin.

## Cost

None.

## Test

`TestKnownBugTemporaryStoresKeepPartitionsUnavailable`.
