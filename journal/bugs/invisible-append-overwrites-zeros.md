# An invisible `RWF_APPEND` write overwrites another mount's append that starts with zeros

## Found by

An independent tester, a model.

## Symptom

Mount B appends eight zeros and a payload, and syncs. A caller outside mount A's PID namespace then appends five bytes with `RWF_APPEND`. They replace
five of the zeros, and every call succeeds. It needs no fault and no race.

## Cause

`writeAtKernelSize` read the range, and took bytes that were all zero for unwritten.

## Fix

`TryWriteAt` decides by extents, in the plan of each attempt: it commits only into a hole or past the end. The mount no longer reads the range.

`EINTR` for every size above the offset was rejected. Ranks that write disjoint ranges of a new file would get it for a plain `pwrite` at offset 0. So
such an append [still lands in a hole](invisible-append-misses-truncation.md) that another mount has left, where it replaces nothing.

## Cost

A plain write over zeros that were written gets the one `EINTR` too. At first so did one into [a hole that a compaction had filled](filled-hole-interrupts-invisible-write.md). `TryWriteAt` has lost its last parameter.

## Test

`TestInvisibleAppendKeepsZerosOfOtherAppend`, `TestWriteAtTheEndReplacesNoBytesOfAnotherClient`.
