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

The leader passes the servers' sequences to the other managers every second, so any majority detects such a disk. In the first run
after a reboot, a replica that is created for a partition with a range compares logs like a stored one.

A window remains for a copy from the last two seconds before the server lost the managers, if the leader is lost too:
a voter was both removed and erased after it, or the daemon restarts again before a recreated replica has caught up.

## Cost

About 18 bytes per server in each heartbeat result of a manager, and one sync per second on the following managers.

## Test

`TestRolledBackDiskDoesNotRecreateAVotingReplica`.
`TestKnownBugRecreatedReplicaVotesAfterASecondRestart` shows the remainder.
