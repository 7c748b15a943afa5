# `fsck` reported intact files as damaged if a backup started meanwhile

## Found by

An independent tester, a model, in a soak with a retention of 1 s. The fix of [fsck-approves-unchecked-contents](fsck-approves-unchecked-contents.md) had caused it.

## Symptom

Files were overwritten after the cut of `fsck`, a collector deleted their former objects, and `dump --hold` started. `fsck` then reported each of 300 files, and exited with 1.

## Cause

`fsck` asks whether a missing object is still referenced. During a hold the server only refused, and `fsck` took that as damage, as if the hold were older than its cut.

## Fix

The server answers during a hold too. It keeps the errno `EBUSY`, which stops every collector, also one of an earlier release. Noting the holds of the cut was rejected: one can end and another begin.
A server of 65ef5a25 gives no answer, and neither does one with an unchecked recovery. The damage then still counts.

## Test

`TestFsckBesideANewHoldReportsOnlyReferencedObjects`.
