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

Another process of the same handle may continue, such as the parent of a worker. No RELEASE follows then, so a stall had the same effect. Now a write-back that has waited for 3 s departs once a process fails that has read a page
through a handle of the file. Other processes do not count: each child closes the descriptors that it inherits, so the end of a helper would cost a running job its stores. A worker that stores only to cached pages is therefore missed.

That rule does not extend to a write-back without a stall. The parent can store through an inherited mapping to a page that its failed worker has read, which sends the same requests as the worker's late write-back.
Giving up such stores was [the worse bug](ended-job-drops-other-stores.md), so any running process with a writable handle of the file prevents the departure.

## Test

`TestWriteBackAfterExitDoesNotOverwriteRetry` holds the address space with a blocked read of `/proc/ID/environ`. `TestWriteBackReplacesOnlyChangesThatPrecedeTheEndOfItsJob`,
`TestEndOfAJobWithoutAStallDoesNotAffectItsNeighbour`, `TestOwnMergeAddsNoConflictToALaterWriteBack`, `TestStalledWorkerDoesNotOverwriteRetryWhileItsParentRuns`, `TestKnownBugUnnoticedExitOverwritesRetry`.
