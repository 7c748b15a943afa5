# A dump after a recovery of the root's partition lacked the store id

## Found by

An independent tester of recovery, a model.

## Symptom

`dump` and `load` succeeded, but the restored file system got a new, empty store, and every file gave `EIO`.

## Cause

Only [a new mount](bug-root-reset-splits-store.md) registered `trusted.rangefs.store` again, and running mounts kept working without it.

## Fix

A writable mount checks the id every 2 s. If it is missing, the mount publishes the claim, the restores and the id from its store.

## Cost

One more read of the root by each writable mount every 2 s.

## Test

`TestRunningMountRepublishesStoreIDForDump`

## What remains

A dump lacks the id if no mount has started since the reset, and no writable one has run for 2 s
(`TestKnownBugUnmountedDumpAfterRootResetHasNoStore`). Only the data directory has the id then, and `dump` cannot tell this file system
from one without a data directory. The contents stay intact. A marker from `partition recover` could tell them apart; it was not tried.
