# `status` gave wrong advice in two states, and `fs list` showed too few inodes

## Found by

Developers and an independent tester, all models, by reading.

## Symptom

- With the servers cut off from the managers alone, `status` reported an outage, and named `partition recover --accept-data-loss`.
- It advised waiting for the repair of a root partition, and removing its dead server, although no further server had space.
- With a client's certificate, `fs list` showed too low counts for up to 3.5 s after a failover of the managers, and never said that a partition had no leader.

## Cause

A missing heartbeat counted as a dead server. The advice assumed that a repair needs three servers with space, but a root has five replicas.
`fs list` waited for the reports by first asking for the status, which a client may not read.

## Fix

See [status-during-transitions.md](../status-during-transitions.md#servers-that-only-the-managers-do-not-reach) for the first. The managers count the roots that lack space for a repair.
The list itself waits for the reports, and marks each file system with a partition without a leader.

## Cost

`ListFileSystems` waits for up to 3.5 s after a failover, if a server is silent.

## Test

`TestStatusSuggestsNoRecoveryForServersThatAreCutOffFromTheManagers`, `TestStatusAdvisesNoWaitForARootThatNoServerHasSpaceFor`, `TestListOfFileSystemsHasEveryInodeAfterAFailover`.
