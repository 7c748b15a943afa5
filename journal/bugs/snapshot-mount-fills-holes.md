# The mount of a snapshot reported holes as data

## Found by

An independent tester, a model.

## Symptom

`cp -a` and `tar --sparse` took 256 MiB for a file with 6 bytes of data.

## Cause

A listing has no allocated bytes, so the mount reported the size, and the kernel keeps a snapshot's attributes for good.

## Fix

A snapshot's listing gives a file above 4 KiB no timeout for its attributes. That costs one read in the first `stat` of each. With `cache-timeout` the same would undo the gain for Samba, so
there the `open` of a sparse file invalidates its attributes, which covers `cp` and `tar`.

## Test

`TestListedSparseFileKeepsItsHoles`.
