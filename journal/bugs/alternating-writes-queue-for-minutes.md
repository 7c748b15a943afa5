# Alternating appends and overwrites stayed uncommitted for over a minute

## Found by

An independent tester, a model.

## Symptom

After 30 s of such writes, the last became visible 73 s later.

## Cause

Each change of the kind of write started a batch, and only bytes were bounded.

## Fix

A writer waits while 16 small batches are queued. [The design](../bounded-compaction.md) has the figures.

## Test

`TestAlternatingWritesAreCommittedWithinTheDelay`, `TestSlowWriterDoesNotWaitInALongOutage`.
