# A crashed holder of a shared lock committed under the next exclusive lock

## Found by

An independent tester, a model.

## Symptom

An appender with `LOCK_SH` crashed with a commit in transit. Its record appeared while another mount held `LOCK_EX`.

## Cause

Only an exclusive lock took a writer's slot, and only its release in the servers replaced the version.

## Fix

The first commit under any lock takes the slot, and the release of any lock of a crashed mount replaces the version.

## Test

`TestLockAfterCrashOfSharedHolderThatHasWrittenReplacesVersion`, `TestReleaseOfASharedLockReplacesTheVersion`.
