# On a single mount, copying a log gave `ESTALE`

## Found by

An independent tester, a model.

## Symptom

Beside an appender and a truncation every 50 ms, 527 of 1,065 calls of `copy_file_range` failed.

## Cause

The mount's estimate of the kernel's size exceeded the file's, as after [another mount's truncation](sendfile-gets-zeros.md). There were two reasons. A short read came between the commit of this
mount's truncation and the kernel's handling of the reply. And the estimate took the size of a `stat` that was read before that truncation, whose reply the kernel discards.

## Fix

A short read waits until the kernel has applied the truncation. That alone left 419 of 889 failures. The estimate also ignores a reply that is older than the truncation: 0 of 1,077.
Skipping the check for a file without external changes would have been shorter, but in the first case the kernel's size really is too large, and the copy would get zeros.

## Test

`TestLogIsCopiedBesideOwnTruncations`.
