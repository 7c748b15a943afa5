# One file in a lost partition blocked every write of its mount

## Found by

An independent tester, a model.

## Symptom

A job wrote 300 MiB to a file whose partition had no majority, and was killed. A write of 4 MiB to a healthy partition then waited until that partition returned.

## Cause

All inodes shared one buffer, and a batch keeps its space until its commit ends.

## Fix

Beyond the bound, the buffer has a [reserve for partitions that hold little](../mount-shared-budgets.md#the-write-buffer). The write now takes 0.13 s.

## Test

`TestLostPartitionLeavesBufferSpaceForOthers` in `contents`.
