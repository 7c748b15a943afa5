# Mapped stores conflict with a write of the same mount

## Found by

An independent tester of the mount's fixes, a model.

## Symptom

Once a mount had cached 256 MiB, a `pwrite` beside stores to a mapping of the same page gave `EIO`, and stores were lost.

## Cause

Further pages have only a hash. A fault read the page again before the direct write, whose change then looked like another mount's.

## Fix

In such a file, a direct write keeps the former states of its pages, and the write-back finds its base among the last 1,024 by hash.

## Cost

One read per written page, and up to 4 MiB, for such a file.

## Test

`TestHashedPageKeepsWritesOfItsOwnMount`.
