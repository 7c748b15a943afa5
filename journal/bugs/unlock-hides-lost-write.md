# After an unlock, `fsync` and `rename` approved a file whose writes were lost

## Found by

An independent tester, a model. It was a gap in the fix of [sync-hides-failed-commit](sync-hides-failed-commit.md).

## Symptom

On full storage, a script locked a new file, wrote it, unlocked and closed it. `sync FILE`, `sync MOUNTPOINT` and `mv` then succeeded, and an empty file replaced the good one.

## Cause

The unlock got its error from `File.Sync`, which counts as the report of a loss. Programs ignore the result of an unlock, as they do that of `close`.

## Fix

The unlock reads the error without taking it. The other callers of `Sync` are `fsync`, a write with `O_SYNC`, and the mount's exit, which all do report.

## Test

`TestCallThatConfirmsALostWriteFails`, in its state `unlocked`.
