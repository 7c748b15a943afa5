# Sustained overload can collapse throughput

## Found by

Sporadic failures of `TestThreeTimesTheCapacityCausesNoCollapse`.

## Symptom

Throughput sometimes falls to a third of the capacity or less.

## Cause

Not established. By reading, `Pass.handleSilence` abandons slow attempts, and `handleMutation` proposes each retry again.

## Open

Twelve runs, three at a time, did not reproduce it: under overload they kept 0.89 to 1.54 of the closed loop's throughput per
core, at 13.1 to 16.4 requests per frame against 12.7. Nothing was changed.

## Cost

None.

## Test

`TestThreeTimesTheCapacityCausesNoCollapse`, unchanged.
