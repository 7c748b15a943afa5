# Undo rows take a server past its memory limit

## Found by

An independent tester.

## Symptom

On full servers with a limit of 128 MiB, a snapshot and a `chmod` of every file, twice, gave 161 MiB.

## Cause

Changes of attributes and removals were exempt from the limit, although each saves an undo row.

## Fix

From cluster version 4, the bound on growth at 95% covers the changes that would save one, and `status` names the snapshot to delete. A new snapshot is not refused, since it takes no memory by itself. See [memory by use](../memory-accounting.md).

## Test

`TestUndoRowsStopAtTheMemoryLimitAndStatusNamesTheSnapshot`.
