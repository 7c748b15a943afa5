# The system calls of a 32-bit program were read as other calls

## Found by

A developer, a model, by reading.

## Symptom

An i386 program's `fstat` of an `O_PATH` descriptor failed after another mount had removed the file. Its `chown(-1, -1)` of another user's set-ID file succeeded, and `F_GETLK` reported a process for its OFD lock.
By reading, its `stat64` passed for `llistxattr`, and so could get former times of a directory.

## Cause

`/proc/ID/syscall` has the number in the caller's ABI. Only six of its uses checked for a 32-bit caller.

## Fix

The reader converts the number once. A call that its table lacks, such as one with vectors, is unknown, as one of io_uring is. So is each 32-bit call on other architectures. A process counts as 32-bit if its first stack is below 2^32, since
a 64-bit coroutine can have a low stack pointer. Treating every such caller as invisible was not built: it would have the wrong answers of those.

## Cost

A read of `/proc/ID/stat` for each inspected request of such a program, whose paths now take one server request.

## Test

`TestSystemCallsOf32BitProgramAreRecognized`.
