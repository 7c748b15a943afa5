# An invisible caller's overwrite in the middle of a file got `EINTR`

## Found by

An independent tester, a model.

## Symptom

The caller opened an empty file, and another mount wrote 8 MiB. After an `fstat`, the second of two sequential `pwrite` calls at 8,192 failed with `EINTR`, and one of 2 MiB was short.

## Cause

The mount cannot tell whether the kernel has applied a reply, so 0 remained a possible size. The first write moved that to its end, where the next one passed for an append.

## Fix

Such a write raises the kernel's size by a notification, and then drops the former sizes below its end. If the kernel had one of them, the write holds the inode's lock, so no append has taken its offset.
Passing that lock at each `stat` would also clear the former end itself, but costs a child process. So one `EINTR` remains there, and at the end of a visible caller's write that follows the `stat`.

## Test

`TestInvisibleOverwriteBelowTheEndIsNoAppend`.
