# Reads of snapshots pass the memory limit, and purge the trash

## Found by

An independent tester.

## Symptom

One `stat` in each of 64 snapshots took a server with a limit of 512 MiB to over 3 GiB. Creates failed with `ENOSPC`, and the trash of every file system was purged. Sequential reads purged it too.

## Cause

Each view was a fork with a private copy of every changed page. Nothing bounded their count or size, and the purge followed the resident size.

## Fix

One builder reserves the pages of each view as it grows, and evicts the least recently used. Views share bases, and count neither for the purge nor for `ENOSPC`. See [memory by use](../memory-accounting.md).

## Test

`TestViewsOfManySnapshotsStayWithinTheMemoryLimit`, `TestViewsOfConsecutiveSnapshotsShareTheLaterChanges` and `TestViewThatDoesNotFitIsRefusedUntilItDoes`.
