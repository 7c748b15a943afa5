# A full disk without a spare WAL segment cannot free its own space

## Found by

A review of the project's records, by a model.

## Symptom

The server's writes wait until an operator frees space. Its partitions move to other leaders and are repaired elsewhere.

## Cause

Releasing a segment or deleting a replica needs a write to the WAL.

## Open

No fix was implemented. A reserved segment would be used up by ordinary entries, since the WAL is written in order. Deleting a
checkpoint before its tombstone is durable would free space, but a stalled server sends no heartbeats, so it receives no order to
delete.

## Cost

None.

## Test

`TestKnownBugFullDiskCannotDeleteAReplica`.
