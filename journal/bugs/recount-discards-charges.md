# A recount that discarded all charges opened quotas, and left files in empty directories

## Found by

An independent tester, a model.

## Symptom

A recount that failed left every directory at zero, with its quota open. A hard link that was removed during the scan kept its file in an empty directory, which then gave `EDQUOT`. The fix of [another bug](usage-wrong-after-load.md) caused both.

## Cause

A claim can be older than a rename, so it never moved a charge, and the recount deleted them all first. An unlink that knew no other name of its file kept the former charge, which the late claim then left alone.

## Fix

Each charge has the epoch of the recount in which it was written. It counts meanwhile, and a claim replaces it if its epoch is an earlier one, or if it was only a guess.

Discarding only the charges of the root was tried first. It repairs what version 3 did, but `TestUsageIncludesLinkedOrphans` showed that a recovery leaves charges in other directories.

## Cost

One byte for each file, after the first recount.

## Test

`TestRecountKeepsEachChargeUntilItsClaim`.
