# A change that reused an object corrupted its count of extents

## Found by

An independent tester, a model.

## Symptom

Two calls of `ChangeExtents` named halves of one object, which its documentation forbids. Both succeeded, and `fsck` failed from then on.

## Cause

The count of each named object started at zero.

## Fix

From cluster version 4, such a change fails with `EINVAL`. An object with one extent has no row, so finding it takes a scan. That runs for up to 256 extents, or
if the change names only a part of an object. The reuse of a whole object in a larger file still passes: a row for each object would cost memory for every file,
and a scan would delay each commit of the partition.

## Test

`TestChangeThatReusesAnObjectIsRefused`.
