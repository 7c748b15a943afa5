# A full disk without a spare WAL segment cannot free its own space

## Found by

A review of the project's records, by a model.

## Symptom

Writes wait until an operator frees space.

## Cause

Releasing a segment needs a write to the WAL.

## Open

No fix was tried.

## Cost

None.

## Test

None yet.
