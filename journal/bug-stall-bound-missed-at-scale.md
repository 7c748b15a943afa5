# The stall bound was missed on 100 machines

## Found by

A review of the project's records, by a model.

## Symptom

The loss of 5 machines under load stalled requests for 2.2 s, against 1.5 s.

## Cause

Not isolated.

## Open

No fix was tried. It needs a run on many machines, and none was available.

## Cost

None.

## Test

None. In virtual time the bound holds, and 100 processes on one machine would measure its scheduler.
