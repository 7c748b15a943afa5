# A full disk without a spare WAL segment cannot free its own space

## Found by

A review of the project's records, by a model.

## Symptom

The server's writes wait until an operator frees space. Its partitions move to other leaders and are repaired elsewhere.

## Cause

Releasing a segment or deleting a replica needs a write to the WAL.

## Fix

The next segment is requested when half of the current one is written. If the disk has no space for it, the cleaner uses the other half
to release the segments that it kept for lagging followers, as long as its copies fit. They are reused, or leave space for checkpoints.

## Open

The writes still wait once every segment holds entries that no checkpoint covers.
A reserved segment would be used up by ordinary entries, since the WAL is written in order. Deleting a
checkpoint before its tombstone is durable would free space, but a stalled server sends no heartbeats, so it receives no order to
delete.

## Cost

After a disk was full, a lagging follower may need a snapshot.

## Test

`TestFullDiskReusesSegmentsThatACheckpointCovers`; `TestKnownBugFullDiskCannotDeleteAReplica` for what is open.
