# Large appends in a healthy partition waited for a lost one

## Found by

An independent tester, a model.

## Symptom

A file of a lost partition filled the write buffer. Six appends of 300 MiB to files of a healthy partition then waited for the lost one, and so did the later writes in their partition.

## Cause

The appends share a [reserve](../mount-shared-budgets.md#the-write-buffer) of 12.8 MiB, so each reached 120 small objects. Further spills required that no space was about to return, and the queue of the lost partition always counted as such.

## Fix

If no space of the waiter's own partition is about to return, the appends of that partition spill up to 512 objects. Without that bound, a partition that is only slow could make an append exceed the 1,024 objects of one commit, which splits it.

## Still open

Appends that need more than 512 objects wait as before. The objects shrink as more appends share the reserve: by calculation, six reach that count at about 1 GiB each.

## Test

`TestLargeAppendsCompleteBesideALostPartition` and `TestKnownBugVeryLargeAppendsWaitForLostPartition` in `contents`.
