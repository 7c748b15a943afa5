# The write-back after a job's exit overwrote its retry

## Found by

A developer, a model, in a test of [another fix](shared-byte-drops-mapped-stores.md).

## Symptom

A job started threads, stored to a mapping whose descriptor it had closed, and was killed. Its stores replaced the synced bytes that another mount wrote after its exit. No fault was needed.

## Cause

The mount abandoned a write-back only after its writer had waited for 3 s. But the last user of an address space writes it back, and that can be the kernel's resize of the futex hash, or a reader of `/proc`.

## Fix

The mount [watches the processes of each handle](../late-write-backs.md). A write-back replaces only what the view had while one of them ran.

## What remains

The mount cannot watch an invisible job. Treating that as ended would lose the `munmap` of each running one instead; the design has that attempt.
Nor does it notice the end while another process of the same handle continues, such as the parent of a worker. No RELEASE follows then either, so a stall has the same effect.
Counting any failed process as the end was not built: each child closes the descriptors that it inherits, so a failed helper would cost a running job its stores.

## Test

`TestWriteBackAfterExitDoesNotOverwriteRetry` holds the address space with a blocked read of `/proc/ID/environ`. `TestWriteBackReplacesOnlyChangesThatPrecedeTheEndOfItsJob`,
`TestEndOfAJobWithoutAStallDoesNotAffectItsNeighbour`, `TestOwnMergeAddsNoConflictToALaterWriteBack`, `TestKnownBugUnnoticedExitOverwritesRetry`.
