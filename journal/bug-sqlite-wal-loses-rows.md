# SQLite in WAL mode lost rows on two mounts

## Found by

An independent tester of the mount, a model.

## Symptom

Rows were missing after use from two mounts.

## Cause

SQLite shares its index through a mapping, which two kernels cannot share.

## Fix

The lock on byte 128 of the `-shm` file claims it for one mount. See [bug-concurrent-appends.md](bug-concurrent-appends.md).

## Cost

A connection on a second mount fails.

## Test

`TestSQLiteIndexIsLockedByOneMount`.
