# An extension keeps mapped bytes from past the end

## Found by

An independent tester of the mount, a model.

## Symptom

After `ftruncate` or `fallocate` extends a mapped file, the added range holds what a program had stored past the end in the last page.
The first release gives zeros.

## Cause

A regression of 3ee169a. `equalizeKernelSize` and `Fallocate` raise the kernel's size before the reply, so the kernel no longer zeroes the
rest of that page.

## Attempts

Open, and no fix was tried. That commit stays, since the bug that it fixes is worse. A fix could write back and drop the last page before
it raises the size.

## Test

`TestKnownBugExtensionKeepsMappedBytesPastEnd`.
