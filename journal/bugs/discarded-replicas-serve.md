# Replicas that a recovery discarded served again

## Found by

An independent tester of earlier leads, a model.

## Symptom

Two discarded servers restarted while the managers were down, and elected a leader. A mount with the old route created 20 files,
which were all lost.

## Cause

Only a heartbeat result deleted a discarded replica.

## Fix

A server asks its peers for their recovered groups at its start, and, while it has no manager, after a pause or after a peer was
unreachable. It deletes a replica that a later recovery has excluded. A restarted replica does not campaign until a heartbeat
result orders no deletion, every other member of its group has answered, or it has heard a leader or a candidate.

The first fix stopped there, with the argument that replicas which keep running have the inputs of a healthy majority. That was
too broad: a process can see its own pause, and a replica the loss of its majority. Either now has the effect of a restart, unless the
server had been without the managers for 3 s by then. A leader in that state keeps its role, but sends and counts nothing.
Connections from before a pause are closed, since their buffered messages would confirm a replica.

## Open

A majority that still works when it loses the managers continues. Three executions show that no rule can prevent that. A is the
survivor, and B and C are the others.

| Execution | Required | Same inputs as in the third for |
|---|---|---|
| A and the managers crash | B and C serve, since running clients continue without managers | B, C and their clients |
| B and C are destroyed | The recovery succeeds | A and the managers |
| B and C are cut off together, and the operator recovers | Not both | |

| Option | Verdict, by analysis |
|---|---|
| A lease from the managers, or from all replicas | It stops the first execution. |
| Recover only if the address of each discarded server refuses connections or has a new store | It stops the second, since a destroyed machine is silent. |
| Also doubt a pause or a split that begins later in the managers' outage | It stops a partition that served without managers, and leaves the third execution. |

The first option was then tried in two forms, and undone:

| A group that lacks any member stops | Result |
|---|---|
| If it does so within 3 s of losing the managers | The test's loss was gone, but returned once B and C lost the managers 10 s before they lost A. |
| At any time without managers | Both losses were gone. So was all fault tolerance in an outage of the managers: `TestPausedServersServeWithoutManagers` failed. |

## Cost

One small request per peer at each start, and up to five per second to each unreachable peer while the managers are down. If the
managers and one replica are down and all other replicas restart together, the group has no leader until that replica or the
managers return. The same holds if the managers fail while its majority is paused or split. After a pause of 2 s, a server reconnects
to its peers and serves after one heartbeat. Each read from a peer also reads the clock.

## Test

`TestDiscardedReplicasDoNotServeWithoutManagers`, `TestRestartedDiscardedReplicasDoNotServeInIsolation`,
`TestCutOffDiscardedReplicasDoNotServe`, `TestPausedDiscardedReplicasDoNotServe`, `TestPausedServersServeWithoutManagers` and
`TestRestartedServersServeWithoutManagers`. `TestKnownBugIsolatedDiscardedReplicasServe` shows the remainder.

## Outcome

Fixed in c36e53f1: `TestRecoveryRefusesWhileADiscardedServerMayRun`. A recovery now relies on [the operator's declaration](../operator-declarations.md) of each absent server, so a false one can still lose data.
