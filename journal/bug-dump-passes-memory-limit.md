# Changes during a dump can pass the memory limit

## Found by

A review of the project's records, by a model.

## Symptom

Deletions and renames continue at the limit, and during a dump they add memory. It was not reproduced.

## Cause

The dump keeps the old version of each changed page, at most one copy of the partition.

## Open

No fix was tried. Ending the dump or refusing deletions would each break a promise. `docs/limits.md` has stated the exception since the
first release.

## Cost

None.

## Test

`TestKnownBugDeletionsDuringDumpAddMemory` shows the growth on one table.
