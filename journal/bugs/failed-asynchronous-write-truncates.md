# A failed asynchronous write truncates the file

## Found by

An independent tester of the mount, a model.

## Symptom

After a libaio write had failed with `ENOSPC`, the MiB that another mount had synced was gone.

## Cause

`fuse_direct_IO` then truncates the file to the kernel's stale size. The request equals that of `ftruncate`.

## Fix

The mount skips a truncation whose caller is in `io_submit`. For an unknown system call it first relied on a failed WRITE, and so missed a
write that fails before its request, as with `EFAULT`.

The requests before the SETATTR do differ: `do_truncate` asks for the size of `security.capability`, and `fuse_do_truncate` does not. So the
mount skips each truncation of an unknown call that may be to the kernel's size and that no such probe has preceded.

All callers outside the PID namespace have thread id 0. If one of them probes the same file, as its own `truncate` or `chown` does, within 2 s
before another's write fails, the mount still applies the kernel's truncation.

A program's own `getxattr` sends a probe too, and then a request with its buffer, which now cancels that probe. With an empty buffer, it sends two
probes, as two concurrent `ftruncate` calls do. An attempt that accepted only an odd count passed the test, but failed 84 of 200 such
`ftruncate` calls. It also missed a `chown` that the kernel refuses, whose only request is one probe. The requests then equal those of an `ftruncate`,
so no reply is right for both.

## Cost

A real `ftruncate` without a probe [can fail](truncation-after-failed-write-is-interrupted.md).

## Test

`TestFailedAsynchronousWriteKeepsOtherWrites`, `TestInvisibleAsynchronousFaultKeepsOtherChanges`,
`TestInvisibleAsynchronousFaultAfterFallocateKeepsOtherWrites`, `TestInvisibleFaultAfterCapabilityReadKeepsOtherWrites`;
`TestKnownBugInvisibleFaultAfterProbeTruncates` for what is open.

## Outcome

Fixed in c6f58a9e: `TestInvisibleFaultAfterCapabilityReadKeepsOtherWrites`. That test has the scenario of the known bug.
