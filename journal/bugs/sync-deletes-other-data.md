# `sync --delete` deleted its data directory, a mounted volume, or its whole destination

## Found by

An independent tester, a model.

## Symptom

It deleted the objects from which it was reading if `DST` contained them. With `-x` it emptied a volume that was mounted below `DST`. If the mount of `SRC` ended during the start, it took the empty mount point for the source, and exited with 0.

## Cause

The walk of the destination stopped only at the source's root. `-x` looked only at the source. A local directory was opened by name, with no check that it was the one whose status had been read.

## Fix

`checkDestination` precedes every change of a directory, and stops at the source, the data directories and, with `-x`, mount points. Each open compares the device and the inode number.

## Cost

One `statx` for each local entry whose attributes are read.

## Test

`TestSyncKeepsItsDataDirectory`, `TestSyncWithOneFileSystemKeepsAMountedVolume`, `TestReplacedSourceIsNotTakenForAnEmptyOne`.

## After the first fix

A second tester found that it missed the data directory of a mount below `SRC`. It also refused a user who may not search the data directory, and a `DST` in a directory
that is only writable. `TestSyncNeedsNoAccessToTheDataDirectoryOrToTheParent` covers the last two.
