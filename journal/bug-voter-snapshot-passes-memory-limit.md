# A voter's snapshot can pass the memory limit

## Found by

A review of the project's records, by a model.

## Symptom

A voter that has fallen behind takes a snapshot that does not fit.

## Cause

Only learners refuse one.

## Open

No fix was tried. A voter that refuses its snapshot can cost its group the majority.

## Cost

None.

## Test

`TestKnownBugVoterTakesSnapshotWithoutMemory`.
