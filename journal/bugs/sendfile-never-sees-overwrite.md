# `sendfile` and mappings never saw another mount's overwrite

## Found by

An independent tester, a model.

## Symptom

10 s after the commit and after a `stat`, `pread` had the new bytes, but `sendfile`, `copy_file_range` and a mapping had the former ones.

## Cause

Only an `open` or a lock dropped pages, and the kernel does so by itself only for a new size.

## Fix

A `stat`, a read and a poll [drop the pages of a former version](../mount-page-coherence.md).

## Test

`TestCachedPagesFollowStatAndRead`, `TestCachedPagesFollowChangesWithoutAnyCall`, `TestPollTakesOneRequestForManyFiles`.
