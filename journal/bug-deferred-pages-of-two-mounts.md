# A write-back discards another mount's deferred bytes in the same page

## Found by

An independent tester of the mount, a model.

## Symptom

Two mounts stored to different bytes of one page during an outage that outlasted `--timeout`. One lost its bytes, and its `fsync` gave `EIO`.

## Cause

A write-back enters whole pages in the [change log](bug-disjoint-write-discards-deferred-pages.md).

## Fix

A write-back that arrives while no mount has deferred one for that file is no [retry](bug-deferred-write-back-overwrites-retry.md) of such a job.
It logs no range, so the two are merged, as if it had ended before the deferral.

## Cost

Each write-back tests one more storage lock.

## Test

`TestConcurrentDeferredWritebacksAreMerged`.

## What remains

A write-back that arrives after a deferral still supersedes the whole page: `TestKnownBugLaterStoreDiscardsDeferredPage`. It cannot log only its
changed bytes, since a store of the former value leaves no trace. Let the deferred page change `ab` to `Ab`. A later store of `B` and one of `aB` give
the same page, but the first needs the result `AB`, and the second, once synced, `aB`.
