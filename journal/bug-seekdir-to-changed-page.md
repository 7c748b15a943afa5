# `seekdir` far back skipped or repeated entries

## Found by

A review of the project's records, by a model.

## Symptom

After a listing of 36,000 entries and one unlink, a seek back to entry 1,500 returned entry 1,501. Every later offset moved too.

## Cause

An offset is an ordinal in a page. A page more than 32 pages back was read again, and replaced itself and all later pages.

## Fix

An evicted page keeps a digest of its names. If they differ, the read fails with `ESTALE`; the other pages keep their offsets. Keeping
every name would be exact, but makes the memory of each listing grow with the directory.

## Cost

A program that seeks that far back into a changed page must rewind.

## Test

`TestSeekToEvictedPageIsExactOrFails`.
