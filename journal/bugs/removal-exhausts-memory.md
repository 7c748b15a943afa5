# `rm -r` takes healthy servers to their memory limit

## Found by

An independent tester.

## Symptom

The removal of 5 million files took servers from 73% to 93%. Creates in another file system failed with `ENOSPC`, and its trash was purged.

## Cause

A removed file takes twice its memory, and the purge committed one command of 1,024 rows at a time, behind thousands of unlinks.

## Fix

A commit has as many commands as the removals since the last one need, and the purge takes from the file system that holds most. The peak is now 82%. See [memory by use](../memory-accounting.md).

## Test

`TestPurgeKeepsUpWithConcurrentRemovals`, `TestRemovalOfALargeTreePurgesOnlyItsOwnTrash` and `TestExcessTrashLeavesOldestFirstFromTheFileSystemThatHoldsMost`.
