# A change that reused an object corrupted its count of extents

## Found by

An independent tester, a model.

## Symptom

Two calls of `ChangeExtents` named halves of one object, which its documentation forbids. Both succeeded, and `fsck` failed from then on.

## Cause

The count of each named object started at zero.

## Fix

From cluster version 4, such a change fails with `EINVAL`. An object with one extent has no row, so finding it takes a scan, which covers the first 256 extents.
The reuse of such an object from a later extent still passes: a row for each object would cost memory for every file, and a whole scan would delay each commit
of the partition.

## Test

`TestChangeThatReusesAnObjectIsRefused`, `TestKnownBugReuseOfAnObjectInALargeFileCorruptsItsCount`.
