# The stall bound was missed on 100 machines

## Found by

A review of the project's records, by a model.

## Symptom

The loss of 5 machines under load stalled requests for 2.2 s, against 1.5 s.

## Cause

Not isolated.

## Open

No fix was tried.

## Cost

None.

## Test

None yet.
