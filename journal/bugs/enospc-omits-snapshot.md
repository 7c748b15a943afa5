# The `ENOSPC` of a removal did not mention snapshots

## Found by

A model, while it bounded the [undo rows](undo-rows-pass-memory-limit.md).

## Symptom

On a server at 95% of its memory limit, the removal of a file that a snapshot shares failed with only "no space left on device".

## Cause

A stored result has only an errno.

## Fix

The client knows the cause from the kind of the mutation, and its error refers to snapshots and to `rangefs status`, which names the snapshot. A mount can pass on only the errno.

## Test

`TestUndoRowsStopAtTheMemoryLimitAndStatusNamesTheSnapshot`.
