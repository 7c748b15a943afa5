# Calls near a quota stalled

## Found by

A developer, a model, while fixing [quota-stays-reached-in-outage.md](quota-stays-reached-in-outage.md), which caused it.

## Symptom

- A refusal took 6 to 10 syncs, and timed out from syncs of about 3 s.
- Beside steady moves in a tree above its quota, a create waited until they ended.
- If a quota's partition was lost just after it got a limit of bytes, the directory's files in other partitions could not grow at all.
- A call that needed room which a lost partition had made waited for it.

## Cause

The knowledge of a leader went through the log, as a bound, an index or a placeholder. Each step of an audit or a check was a commit, and the waiting mutation proposed itself in between. An audit subtracts each move. The announcement of a
limit named only the directory, so its recipient stored a limit of zero.

## Fix

Audits and checks stay in the leader's memory, and only the refusal is committed. The announcement carries the limit. After an inconclusive audit, the moves of that tree pause briefly.
The last wait stays, since either answer can be wrong. [quota-refusals.md](../quota-refusals.md) has the options, the numbers and that proof.

The commit of a result had also proven the leadership. A tester saw, by reading, that a deposed leader's audit could succeed without it. A result now counts only after a read barrier in its term. No test reaches that state.

## Test

`TestQuotaRefusalTakesTwoCommits`, `TestMovesStarveNoCallAtTheQuota`, `TestNewQuotaAdmitsGrowthWhileItsPartitionIsLost`, `TestCallThatOnlyALostPartitionCanDecideWaitsForIt`, `TestRefusalNeedsAnAuditOfTheSameGrowth`.
