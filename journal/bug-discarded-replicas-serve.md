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

A discarded majority whose processes never stopped, and that reaches neither the survivor nor a manager, still serves. It has the
same inputs as a healthy majority with one server and the managers down, which must serve, so no local rule can stop only the
former.

## Cost

One small request per peer at each start, and up to five per second to each unreachable peer while the managers are down. If the
managers and one replica are down and all other replicas restart together, the group has no leader until that replica or the
managers return.

## Test

`TestDiscardedReplicasDoNotServeWithoutManagers`, `TestRestartedDiscardedReplicasDoNotServeInIsolation` and
`TestRestartedServersServeWithoutManagers`. `TestKnownBugIsolatedDiscardedReplicasServe` shows the remainder.
