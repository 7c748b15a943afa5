# `status` does not show quarantined stores

## Found by

An independent tester of storage faults, a model.

## Symptom

Only the log of the daemon reports a quarantine.

## Cause

The managers use the reported ids only to release the files.

## Open

No fix was tried.

## Cost

None.

## Test

None yet.
