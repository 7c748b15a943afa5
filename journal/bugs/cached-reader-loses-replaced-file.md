# A reader that was served from the page cache lost its replaced file

## Found by

An independent tester, a model.

## Symptom

With `cache-timeout` and `cache-reads`, and without a trash, a job read pages that an earlier job had left. 200 s after another mount had replaced the file, its next read gave `ESTALE`.

## Cause

Only a READ request started the [preload of the extents](removed-file-forgets-extents.md), and the kernel had sent none.

## Fix

A checkpoint, which the mount takes whenever the kernel may have pages of a file, counts as a read.

## Test

`TestCachedReaderOutlivesTheDeletedInode`.
