# An invisible write at the end starves beside other mounts' commits

## Found by

An independent tester, a model.

## Symptom

A caller outside the mount's PID namespace writes 20 times 1 MiB at the end of a file, while other mounts overwrite and sync 100 other bytes each. Beside two
it took 27.5 s instead of 0.3 s. Beside four, 4 writes returned in 30 s.

## Cause

Any commit of another client ended the batch of `TryWriteAt`. The mount then started another, with a new upload and a count of conflicts of zero, so it
never requested a [turn](../conditional-commits.md).

## Fix

The batch stays until [its own range has an extent](invisible-append-overwrites-zeros.md). It has the tolerance and the turns of any other write, and the loop in the
mount is deleted. Beside four mounts, the 20 writes took 0.6 s in one run.

## Test

`TestBusyFileDoesNotStarveAWriteAtTheEnd`.
