# The WAL exceeds its bound while checkpoints lag

## Found by

An independent tester, a model.

## Symptom

A WAL reached 419 MiB with a `wal-max-size` of 16 MiB.

## Cause

The limit starts checkpoints, but nothing slows the writes while one is being written.

## Open

No fix was implemented. Refusing entries above the limit would stop every partition of the server for the duration of one large
checkpoint, and for good beside a replica that cannot write one.

## Cost

None.

## Test

`TestKnownBugSlowCheckpointsDoNotBoundTheLog`.
