# A lagging voter's snapshot passes the memory limit

## Found by

A review of the project's records, by a model.

## Symptom

A server without free memory installed a snapshot that was larger than the state that it replaced.

## Cause

Only learners checked the size.

## Fix

The leader states whether the group has a quorum without the recipient. If so, a voter refuses a snapshot whose excess over its
checkpoint would take the server past the limit. It stays behind until it has the memory.

## The voter that a quorum needs

At first, a voter that the quorum needs still took the snapshot. A refusal would stop the partition, including the deletions that free memory.
That was tried: without the exemption, the proposal in the test neither applied nor failed, although two replicas of three were live.

It now refuses too. The default limit is the memory of the machine or the cgroup, so such a snapshot did not save the partition. It got the server killed, at
each new offer, while another server was already down, and so stopped every partition that the two shared. The leader no longer counts a voter that refuses
snapshots toward the quorum for a new entry, so a mutation fails at once and has no effect. That also covers a full disk. The leader stays, and serves reads.

A voter could instead store the snapshot and the log without applying them. That was not built, since it only postpones the choice: without checkpoints its log
has no bound, it must load the state to lead when it has the longest log, and a restart loads it in any case.

## Cost

While a voter refuses, its group has one current copy fewer, and a further fault stalls it until that voter has the memory.

## Test

`TestVoterRefusesSnapshotUntilItHasMemory` and `TestVoterThatTheQuorumNeedsRefusesSnapshotWithoutMemory`. The second asserts [the cost](../memory-accounting.md#what-the-limit-still-refuses), which `TestKnownBugVoterWithoutMemoryStopsItsGroup` lists as open.
