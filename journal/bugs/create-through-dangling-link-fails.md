# `contents.OpenFile` did not create the target of a dangling link

## Found by

A tester, a model, by reading.

## Symptom

With `O_CREATE` and without `O_EXCL`, it failed with `EEXIST`. So it did if another client had just created the name as a link to an existing file.

## Cause

Its loop of lookup and create ended at any symbolic link.

## Fix

The loop continues with the target, as `open(2)` does.

## Test

The table of flags and permissions in `contents/open_test.go`.
