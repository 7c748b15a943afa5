# A change that reused an object corrupted its count of extents

## Found by

An independent tester, a model.

## Symptom

Two calls of `ChangeExtents` named halves of one object, which its documentation forbids. Both succeeded, and `fsck` failed from then on.

## Cause

The count of each named object started at zero.

## Fix

From cluster version 4, such a change fails with `EINVAL`. An object with one extent has no row, so finding it takes a scan. The first fix scanned only 256 extents, and missed the rest.

| Option | Result |
|---|---|
| Scan the whole file | 14 to 20 ms for each commit to a file of 262,144 extents, during which the partition applies nothing. |
| A row for each object | Not built. Each frame would pay for it. |
| Those rows only for a file of over 256 extents | Chosen. A marker row tells it from a file that grew before version 4 or was loaded, which gets its index at its next change. Dumps omit the index, so their format stays. |

## Cost

11 bytes for each object of such a file, beside 20 for its extent. Building the index of 262,144 extents at once took 320 to 470 ms on a busy machine.

## Test

`TestChangeThatReusesAnObjectIsRefused`, `TestChangeThatReusesAnObjectOfALargeFileIsRefused`, `TestObjectIndexStartsAtVersion4AndStaysOutOfRecords`.
