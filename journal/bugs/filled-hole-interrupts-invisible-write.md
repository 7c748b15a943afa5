# A hole that a compaction has filled interrupts an invisible write

## Found by

An independent tester, a model.

## Symptom

Two invisible ranks write interleaved records of 512 bytes on two mounts. The first `pwrite` of the slower one gave `EINTR` in 5 of 5 files, although nobody had written its range.

## Cause

The [fix for written zeros](invisible-append-overwrites-zeros.md) took every extent for a write, and a compaction fills holes under 4 KiB. The guess that this would be rare was wrong.

## Fix

`requireHole` traces the extents through the sources in the trailers of compacted objects, as the check of an abandoned write does.

## What remains

An extent still counts as a write if its sources are gone, as after two compactions and the retention, or if a mount of 65ef5a25 has compacted it. So do the bytes between
two stores to a mapping, since a merge may have copied written zeros.

## Test

`TestWriteAtTheEndFindsAHoleThatCompactionsHaveFilled`.
