# `dump` and `fsck` fail while commits are slow

## Found by

A developer, a model, in measurements of the cut.

## Symptom

If a commit of any partition took about 900 ms, both commands exited with 75 although clients still made progress.

## Cause

A freeze ends at the first entry that is proposed 900 ms after it, and its end could be proposed only after its commit; see
[consistent-cut.md](consistent-cut.md).

## Fix

Partial. The entry that ends a freeze commits as slowly as the freeze did, and the applied state is unchanged until then. After a slow
first round, a linearizable read of each partition checks that its freeze is still in force, which proves the same as a successful end.
Freezes last no longer than before.

## Cost

One more read per partition in a slow cut. An attempt waits 5 s for a freeze, not 900 ms.

## Test

`TestCutWithSlowCommits`, `TestFreezeEndsOnlyIfNothingChanged`, `TestKnownBugUnevenCommitsFailCut`

## What remains

The cut fails if a partition with mutations commits 900 ms sooner than another. Delaying each freeze by the latencies of earlier
attempts was built and undone: with two slow disks of four, 16 of 20 runs still failed. So did 23 of 30 when the partitions that
had been slow were frozen first, and the others after their commits. A longer freeze would break the bound on the pause.

Accepting freezes that were merely proposed at the same time was rejected without a prototype. The snapshot of a slow partition can then have a mutation
that a reader saw missing after a later one in a fast partition, so the dump would be no state of one instant. Blocking those reads breaks the promise
that they continue.
