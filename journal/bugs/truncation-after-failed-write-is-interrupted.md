# An `ftruncate` after a failed write gets `EINTR`

## Found by

A developer, a model.

## Symptom

Outside the mount's PID namespace, an `ftruncate` after `ENOSPC` failed without a signal if another mount had changed the size.

## Cause

The mount took it for [the kernel's own truncation](failed-asynchronous-write-truncates.md).

## Fix

A truncation that follows the kernel's probe of `security.capability` is applied.

## Cost

None.

## Test

`TestInvisibleTruncationAfterFailedWriteSucceeds`.

## What remains

After `fallocate`, or a cached write before Linux 6.6, the inode has `S_NOSEC` until the next `stat`, and `dentry_needs_remove_privs` omits the
probe. A concurrent write also cancels a probe, since it could be the write's own. The requests then equal those of a failed write. So a
truncation to the kernel's size fails once with `EINTR` if another mount has extended the file, and with `ESTALE` until a `stat` if it has
shrunk it. `TestKnownBugInvisibleTruncationAfterFallocateIsInterrupted` shows that.

## Outcome

Still open. c6f58a9e replaced the expected failure with `TestInvisibleTruncationToFormerSizeIsInterruptedOnce`, which asserts the `EINTR`.
