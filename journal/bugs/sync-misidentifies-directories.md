# `sync` deleted its own source, and refused trees that did not overlap

## Found by

An independent tester, a model.

## Symptom

With the source given through a mount with `cache-timeout`, `sync --delete` deleted it in a third of the runs. It refused a copy to a loaded dump in another cluster, and any copy from below a directory that the user cannot list.

## Cause

Directories were compared by paths, names and change times. A cached time made one directory look like two, a load made two look like one, and a failed search for a path gave `/`.

## Fix

A directory is identified by cluster, file system, snapshot and inode number. See [the design](../sync.md).

## Test

`TestSyncTellsDirectoriesApartByClusterAndNumber`, `TestSyncBelowAnUnreadableDirectory`.
