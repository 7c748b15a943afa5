# A reader gets zeros that nobody wrote

## Found by

An independent tester of the mount, a model.

## Symptom

21 of 34,716 reads that followed a log, and 260 of 427 during truncations by another mount, held zeros.

## Cause

The page cache pads a short READ reply with zeros, and serves them if a concurrent request raises or keeps the kernel's size.

## Fix

Every handle has `FOPEN_DIRECT_IO` if the kernel allows shared mappings with it. The mount limits each read to the size.

## Cost

No read-ahead and no cache in the kernel: each `read` of up to 128 KiB is a round trip to the mount process. Not measured.

## Test

`TestReaderOfLogGetsNoZeros`.

## What remains

Kernels before 6.6, mappings and `splice` still use the page cache.
`TestKnownBugSendfileOfLogGetsZeros` shows it.
