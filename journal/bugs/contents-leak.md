# Contents of deleted files were not reclaimed

## Found by

An independent tester of the mount, a model.

## Symptom

The contents of 100 files that were deleted while the storage was unmounted remained forever. While one mount was stopped, no
contents were reclaimed. All contents remain after `fs delete`.

## Cause

The reclaimer took the `ENOENT` of a missing store directory for success. A stopped process keeps `reclaim.lock`. A deleted file
system has no queue of deleted inodes.

## Fix

The reclaimer opens the store directory and unlinks relative to it. Each pass touches `reclaim.lock`, and any mount makes a pass after
three intervals without one.

The leak after `fs delete` is open. Deleting those contents was rejected: a dump holds none, so a restore after `fs delete` needs them.

## Cost

One more `open` per reclaimed file, and one per mount every 2 s.

## Test

`TestReclaimerWaitsForMissingStorage`, `TestStoppedMountDoesNotBlockReclamation`, `TestKnownBugDeletedFileSystemKeepsContents`

## Outcome

Mechanism replaced in c6f58a9e, by [immutable objects](../mount-on-immutable-objects.md): [collectors](../garbage-collection.md) replace the reclaimer (`TestGarbageOutlastsAnAbsentDataDirectory`, `TestStoppedCollectorsAreReplaced`). For `fs delete`, see [its entry](deleted-file-system-keeps-contents.md).
