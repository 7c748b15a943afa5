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

`TestKnownBugStallBoundIsMissedAtScale` models the symptom in virtual time, with round trips of up to 160 ms: the stall was 2.3 to
3.1 s in four runs. That need not be the cause. With the measured round trips, up to 24 ms, it was 0.9 to 1.1 s in three.
