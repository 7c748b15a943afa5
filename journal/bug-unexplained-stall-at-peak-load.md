# One run at peak load ended with stalled writes and a dead server

## Found by

A developer, a model, in "Run 2" of [peak-latency.md](peak-latency.md).

## Symptom

It happened once, at 20,000 frames per second. The logs were lost.

## Cause

Unknown. That temporary build could change the limit of inline groups between two uses, which would lose a group or run it twice.
This was not confirmed.

## Open

No fix was tried.

## Cost

None.

## Test

None. The suspected switch is not in the code, and no other trigger is known, so there is no scenario to model.
