# `dump` and `fsck` fail while commits are slow

## Found by

A developer, a model, in measurements of the cut.

## Symptom

If a commit of any partition takes about 900 ms, both commands exit with 75 although clients still make progress. Each of the five
attempts pauses mutations.

## Cause

A freeze expires after 900 ms, and a cut needs all partitions frozen at one instant; see [consistent-cut.md](consistent-cut.md).

## Fix

Open. A longer freeze would break the documented bound on the pause, and a cut without a pause needs versioned state. Neither was
built. Nothing is lost, and the commands report the failure.

## Cost

None.

## Test

`TestKnownBugSlowCommitsFailCut`
