# Churn keeps adding groups

## Found by

A review of the project's records, by a model.

## Symptom

The group count grew by 13% in the 200 s of the main job's churn.

## Cause

Inode numbers are never reused, and partitions are never merged or retired, even when they are empty.

## Open

No fix was tried. An empty partition sends no messages (`TestChurnReusesNoNumberAndEmptyPartitionsAreSilent`).

## Cost

None.

## Test

`TestKnownBugChurnAddsGroups`, with small ranges.
