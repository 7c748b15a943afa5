# One damaged checkpoint quarantines a whole store

## Found by

An independent tester of storage faults, a model.

## Symptom

With one bit flipped in a different partition on each of three servers, 0 of 20,000 files were readable.

## Cause

Any error in reading a checkpoint fails the store.

## Open

Failing only the replica in `openCheckpointFile`, unless the store has no other, kept all three groups serving in a test. It was
left out because `TestDiskFaultOfALeaderCausesNoError` damages the checkpoints of a server and expects a new store, and no time
remained to reconcile the two.

## Cost

None.

## Test

None yet.
