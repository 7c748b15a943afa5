# A core dump made one commit for each page

## Found by

An independent tester, a model. The fix of [hidden-write-at-the-end-is-lost](hidden-write-at-the-end-is-lost.md) had caused it.

## Symptom

A dump of 16 MiB took 4,185 commits and 11 s, against 3 commits and 1.6 s with 65ef5a25.

## Cause

A write at the end of a file is committed at once if it may have `RWF_APPEND`. The mount assumed that for every system call outside its list of plain writes.
A dumping thread shows the call that the signal has ended, or none. The `writev` and `pwritev` of 32-bit programs were not in the list either.

## Fix

A thread with `PF_DUMPCORE` writes at its offset, and so do those two calls. The list cannot be inverted: io_uring runs requests on the return from any call.
The dump of a process outside the mount's PID namespace stays slow.

## Test

`TestCoreDumpIsBuffered`, `TestVectorWriteOf32BitProgramIsNotAmbiguous`.
