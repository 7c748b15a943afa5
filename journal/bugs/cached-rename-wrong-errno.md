# With `cache-timeout`, a rename failed for a file that this mount had replaced

## Found by

An independent tester, a model.

## Symptom

The rename of a directory to its own name gave `ENOTDIR`.

## Cause

A cached source has no lookup, so `keepInodeOfSource` took one of an earlier system call for it.

## Fix

That function does nothing with `cache-timeout`.

## Test

`TestCachedRenameIgnoresLookupsOfEarlierCalls`.
