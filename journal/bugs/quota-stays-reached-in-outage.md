# A quota refused or admitted wrongly beside a lost or slow partition

## Found by

A developer, a model, by reading. An independent tester, a model, found the excess with slow syncs.

## Symptom

- A tree is at its limit. A partition of it acknowledges a truncation, and loses its majority before its next report. Creates in the rest of the tree gave `EDQUOT`.
- A limit that was reached during such an outage was not enforced.
- With syncs of 5 s in one partition of the tree, the quota's own directory admitted a create beyond the limit in 7 of 20 runs.

## Cause

After a failed audit, the last confirmed bound decided. After a failed check, the stored flags did. An audit that had met a decrease admitted whatever its bound did not refuse.
On slow disks a report times out and is repeated, which subtracts its decrease twice from that bound.

## Fix

From cluster version 4, a call that the totals would refuse waits until an audit decides it. The replies to reports carry the flags of the totals, which only start a check. Audits that have failed together are
repeated one by one, so a lost partition stops only the quotas above it.

| Option | Result |
|---|---|
| Keep the last confirmed limit | The bug. |
| Report each decrease before it is acknowledged | Not built. Each unlink below a quota would wait for every partition up to it. |
| Wait only after a failure | Built. It fixed the outage, but slow syncs then admitted the create in 12 of 20 runs. |
| Recognize a repeated report | Not built. It needs a stored sequence for each source, and a real move would still admit. |
| Wait after an inconclusive audit too | Chosen. |

Waiting had been rejected, as blocking calls that do not need the lost partition. But it blocks only calls at the limit, whose answer does depend on that partition.

## Cost

Such a call times out in an outage, where it got an answer within 6 s. Through a mount, a waiting create holds the kernel's lock of its directory. Steady moves within a tree at its limit can delay such calls
for as long as they last. In virtual time, with 100 files, the slowest create took:

| Movers | Limit, as a share of the usage | Slowest create |
|---|---|---|
| 8, with pauses of 20 ms | 100% | 9 ms |
| 32 without a pause, syncs of 5 ms | 110% | 10 ms |
| The same | 100% | 0.7 s |
| The same | 90% and 80% | The timeout of 30 s |

Moves on their way also lower the total, so at 100% creates are still admitted meanwhile.

Two calls that are below the limit now wait too. One needs room that the lost partition has made. The other meets the limit of zero
that stands for a new quota until the first reply about it, which a failed check no longer drops. In virtual time, that took a loss
of the quota's partition 60 to 150 ms after `SetQuota`. Dropping that limit again was not tried: a check also fails on slow disks, and would then admit a call beyond the quota.

[quota-calls-stall.md](quota-calls-stall.md) has what became of these three.

## Test

`TestReachedQuotaRefusesNothingThatALostPartitionHasMadeSpaceFor`, `TestQuotaAdmitsNothingBeyondItsLimitWhileItsPartitionIsLost`, `TestQuotaAdmitsNothingBeyondItsLimitBesideVerySlowDisks`,
`TestFailedQuotaCheckDecidesNoCall`.
