# A purge takes far more than the excess if the oldest files have large values

## Found by

An independent tester, in the first version of the [budget](../memory-accounting.md).

## Symptom

With 1,000 old files of 60 KiB of extended attributes in the trash, an excess of 2% purged 40% of it.

## Cause

The selection turned bytes into rows by the mean size of a row.

## Fix

Each step measures the contents of up to 64 evenly spaced rows, and ends where they fill it. A single large file between the samples of a long step can still be purged for a small excess.

## Test

`TestPurgeOfOldFilesWithLargeValuesTakesOnlyTheExcess`.
