# A majority that was paused or split when the managers failed does not serve

## Found by

A review of the manual, by a model.

## Symptom

One replica is down. The other two are paused, or cut off from each other, at most 3 s after the managers fail. Once they are together
again, calls still give `ErrUnavailable`, until that replica or the managers return.

## Cause

It is the cost of [fencing discarded replicas](discarded-replicas-serve.md).

## Open

The two have the same disks and messages as after a `partition recover` from the third replica during their interruption. Without the
wait they acknowledged creates in that case, which were lost: `TestPausedDiscardedReplicasDoNotServe` and
`TestCutOffDiscardedReplicasDoNotServe`. No rule can serve in one case and refuse in the other.

## Test

`TestKnownBugInterruptedMajorityHasNoLeader`.

## Outcome

Fixed in e37b3f24: `TestInterruptedMajorityServesWithoutManagers`.
