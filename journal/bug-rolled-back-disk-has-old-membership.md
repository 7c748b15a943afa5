# A rolled-back disk lacks a partition, or a change of its members

## Found by

An independent tester of the fixes, a model.

## Symptom

A server restarted from a copy of its directory while another replica and the managers' leader were down. The partition served
without 10 acknowledged files, and issued an inode number twice. In one case the copy preceded the partition. In the other it
listed a voter that had since been drained and reinstalled.

## Cause

The [comparison of logs](bug-rolled-back-disk-votes.md) uses the members that the disk lists, and counts an erased store as empty.
A replica that the managers created again made no comparison. Of the managers, only the leader witnessed the servers' sequences,
so the majority that a rebooted server asks could know nothing.

## Fix

The leader passes the servers' sequences to the other managers every second, so any majority detects such a disk. Until the store
has caught up after a reboot, a replica that is created for a partition with a range compares logs like a stored one.

That misses a copy from the last two seconds before the loss of the managers' leader. So a rebooted server also asks the managers which
replicas it has, and who their voters are:

- Its store stays suspect, across restarts, until each of those replicas exists and has caught up.
- A replica that joins its group meanwhile compares logs too, since it may have been promoted before the rollback.
- Enough of the recorded voters must answer, without one that a move is about to remove. Until the managers have replied, a replica
  votes only if the answers of its peers rule out such a change of members.

## Cost

About 18 bytes per server in each heartbeat result of a manager, and one sync per second on the following managers. After a reboot,
about 15 bytes per replica each second until the store has caught up. A rebooted replica beside an erased voter, a voter of the first
release, or one with a later configuration waits for a heartbeat result.

## Test

`TestRolledBackDiskDoesNotRecreateAVotingReplica`, `TestRecreatedReplicaDoesNotVoteAfterASecondRestart`,
`TestRolledBackDiskAwaitsTheRecordedVoters` and `TestRolledBackDiskDoesNotVoteWithARejoinedReplica`.
