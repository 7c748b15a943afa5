# A failed asynchronous write truncates the file

## Found by

An independent tester of the mount, a model.

## Symptom

After a libaio write had failed with `ENOSPC`, the MiB that another mount had synced was gone.

## Cause

`fuse_direct_IO` then truncates the file to the kernel's stale size. The request equals that of `ftruncate`.

## Fix

The mount skips a truncation whose caller is in `io_submit`. It also skips one that may be to the kernel's size, if it comes from io_uring
or follows a failed write of an unknown system call. It cannot recognize a write of an unreadable caller that fails before its request, as
with `EFAULT`.

## Cost

A real `ftruncate` in those cases fails with `EINTR` unless the file has that size. It succeeds when repeated; with io_uring, after a `stat`.

## Test

`TestFailedAsynchronousWriteKeepsOtherWrites`; `TestKnownBugInvisibleAsynchronousFaultTruncates` for what is open.
