# Large appends in a healthy partition waited for a lost one

## Found by

An independent tester, a model.

## Symptom

A file of a lost partition filled the write buffer. Six appends of 300 MiB to files of a healthy partition then waited for the lost one, and so did the later writes in their partition.

## Cause

The appends share a [reserve](../mount-shared-budgets.md#the-write-buffer) of 12.8 MiB, so each reached 120 small objects. Further spills required that no space was about to return, and the queue of the lost partition always counted as such.

## Fix

If no space of the waiter's own partition is about to return, the appends spill. At first they stopped at 512 objects, since one that exceeds the 1,024 objects of a commit is split. So six appends of about 1 GiB still waited.
Now an append that reaches the limit reads its small objects back and joins them, one run of up to 8 MiB at a time. That uploads those bytes twice, and the second bound is deleted.

## Test

`TestLargeAppendsCompleteBesideALostPartition` and `TestAppendWithMoreSpillsThanExtentsIsWhole` in `contents`.
