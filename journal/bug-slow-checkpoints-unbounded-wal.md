# The WAL exceeds its bound while checkpoints lag

## Found by

An independent tester, a model.

## Symptom

A WAL reached 419 MiB with a `wal-max-size` of 16 MiB.

## Cause

The limit starts checkpoints, but nothing slows the writes while one is being written, and `checkpoint-rate` slowed the checkpoint.

## Fix

`checkpoint-rate` does not apply while a restart would replay more than twice `wal-max-size`. That is checked before each 256 KiB.

## Open

The log still grows if the disk itself is too slow for the checkpoints.
Refusing entries above the limit would stop every partition of the server for the duration of one large
checkpoint, and for good beside a replica that cannot write one.

## Cost

Overdue checkpoints compete with the WAL for the disk at full speed.

## Test

`TestCheckpointRateDoesNotDefeatTheLogBound`; `TestKnownBugSlowCheckpointsDoNotBoundTheLog` for what is open.
