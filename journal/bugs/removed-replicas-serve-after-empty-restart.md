# Replicas of removed servers serve after their partition has restarted empty

## Found by

A review of the code, by a model.

## Symptom

All three servers of a partition are removed as lost, and `partition recover` restarts it empty. All three then return with their disks
while they reach no manager. They acknowledge a create from a client with the old route, which is lost.

## Cause

No former member knows of the recovery, so they [confirm each other](former-members-confirm-discarded-replicas.md).

## Open

Letting only the managers confirm a restarted replica was tried. It removed the loss, but no partition served after a restart or a pause
without managers, and a rebuild from restarted servers failed. Ten tests of `internal/manager` failed, and it was undone.

No narrower rule is complete. The three have the same disks and messages as after an ordinary restart without managers, in which they must
serve (`TestRestartedServersServeWithoutManagers`). Asking the other servers of the catalog would narrow the case, but the new replica
may be on a server that was added later.

## Test

`TestKnownBugRemovedReplicasServeAfterEmptyRestart`.

## Outcome

Fixed in c36e53f1: `TestEmptyRestartNeedsAnErasedMajority`. It relies on [the operator's declaration](../operator-declarations.md) that those disks are erased.
