# Read-ahead for a lost partition blocked every page fault of its mount

## Found by

An independent tester, a model.

## Symptom

A job with 128 threads faulted on a file whose partition had no majority, and was killed. No program in a healthy partition could start afterwards.

## Cause

Each read-ahead held one of the kernel's 128 background requests until the partition returned, and no signal interrupts those.

## Fix

[At most 64 read-aheads stay overdue](../mount-shared-budgets.md#read-ahead). The others fail, and the kernel repeats the pages that a program needs.

## Test

`TestReadAheadOfLostPartitionBlocksNoOtherProgram`, `TestOnlyExcessOverdueReadAheadFails`.
