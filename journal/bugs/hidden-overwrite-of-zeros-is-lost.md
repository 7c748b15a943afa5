# A hidden caller's write over zeros was lost

## Found by

An independent tester, a model.

## Symptom

A write through io_uring at offset 0 of a file that another mount had filled with zeros failed its `close` with `EIO`, although nobody else was writing.

## Cause

The offset was a recent size of the kernel, so the write may have been an append. The call took zeros for unused bytes, but its commit refused any extent there.

## Fix

Such a write below the size is committed within its call, on the condition of the version that it has read.

## Test

`TestInvisibleWriteOverStoredZerosSucceeds`.
