# SQLite in WAL mode lost rows on two mounts

## Found by

An independent tester of the mount, a model.

## Symptom

Rows were missing after use from two mounts.

## Cause

SQLite shares its index through a mapping, which two kernels cannot share.

## Fix

The lock on byte 128 of the `-shm` file claims it for one mount. See [concurrent-appends.md](concurrent-appends.md).

The refusal stays open. A store to a mapped page sends no request, so no mount can publish it in time. The first release's manual promised only close-to-open consistency.

## Cost

A connection on a second mount fails.

## Test

`TestSQLiteIndexIsLockedByOneMount`, `TestKnownBugSQLiteWALCoversOneMount`.

## Outcome

The loss stays fixed, and the second mount is still refused (`TestSQLiteIndexIsLockedByOneMount`). c6f58a9e deleted the expected failure of that refusal.
