# A follower of a large, busy partition received snapshots without end

Found by an independent tester. A partition of 232 MiB sent four snapshots in 90 s at 12 MiB/s, and kept two replicas.

## Cause

The leader dropped the log after the snapshot once it exceeded 64 MiB, whatever the size of the snapshot.

## Fix

It retains up to four times the size of the checkpoint. A replica thus catches up unless the partition logs over four times as fast as the snapshot is sent.
That costs disk space during a transfer, so a full disk ends the retention.

## Test

`TestRetainedEntriesAreBoundedByTheCheckpointSize`, `TestFullDiskDropsRetainedEntries`.
