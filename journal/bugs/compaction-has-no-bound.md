# Compaction stored holes, amplified overwrites and delayed commits

## Found by

An independent tester, a model.

## Symptom

2 MiB of sparse writes took 189 MiB. Small overwrites stored 53 times their size. One absent object made each synced append read the whole log.

## Cause

The limit on extents was low and counted holes. Compaction ran in the committer, and forgot its failures.

## Fix

It runs beside the commits, merges only runs without holes or lost objects, and allows one extent for each 32 KiB. [The design](../bounded-compaction.md) has
the figures.

## Test

`TestCompactionStoresNoHole`, `TestRandomWritesKeepTheExtentsAndTheSpaceBounded`, `TestCompactionLeavesALostObjectInPlace`,
`TestWriteDuringACompactionIsNeitherDelayedNorLost`.
