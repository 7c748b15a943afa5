# A partition without any replica cannot be given up

## Found by

An independent tester of the operator's tools, a model.

## Symptom

After all replicas of one partition are erased, `dump` fails, names of its inodes cannot be removed, and `server remove` never
ends. `fsck` also repairs none of the one-sided operations that `partition recover` can leave.

## Cause

A recovery needs a surviving replica, and nothing else can take over a range.

## Open

No fix was attempted, for lack of time. One to try: a managers' command, from cluster version 2, that gives the same id and range
to an empty group, with a higher term and index and an allocation floor at the granted limit. `fsck` must then remove dangling
names and link orphans.

## Cost

None.

## Test

`TestKnownBugPartitionWithoutReplicasCannotBeRecovered`.
