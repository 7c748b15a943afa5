# A snapshot was listed as complete although a deletion had removed some of its shares

## Found by

An independent tester, a model.

## Symptom

`snapshot delete` ran beside the creation, and was interrupted. The creation exited with 0, and reads of the snapshot gave `EIO` for good.

## Cause

"Being created" and "being deleted" were one state in the root's partition, from which the creator could always publish.

## Fix

From cluster version 4 the first request of a deletion marks the snapshot, and a marked one is never published.

## Test

`TestSnapshotIsNotPublishedOnceItsDeletionHasBegun`.
