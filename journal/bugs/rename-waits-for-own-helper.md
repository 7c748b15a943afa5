# A rename waited 5 s for a helper that needed its locks

## Found by

An independent tester, a model.

## Symptom

While another mount moved a directory and changed its mode, 8 of 179 renames of it took 5 s, with both parents locked.

## Cause

The kernel checks the write permission of a moved directory with both parents locked. That GETATTR waited for one of two helpers, whose lookups need those locks:
the process of `storePermissions`, or the thread of `relocateDirectory`. The second was found only because 6 of 848 renames still stalled after the first was fixed.

## Fix

A GETATTR that may hold the lock of a directory stops waiting once the process has slept on a lock of the kernel at two checks, 10 ms apart. Never waiting would bring back
[the false `EACCES`](permission-check-uses-former-mode.md) for every mutation after a `chmod`. Now it is possible only while the process is blocked, as it was after the timeout.
The servers check each mutation, so none is wrongly permitted. An operand of the call starts no relocation. The slowest of 1,818 renames took 0.17 s on a busy machine.

The first version still stalled about once in 400 renames: after one refresh had ended, it waited without the check for one that another thread had just started.

A thread whose system call the mount cannot read, as in another PID namespace, can still wait for the timeout.

## Test

`TestRenameDoesNotWaitForItsOwnPermissionRefresh` fails without either part.
`TestKnownBugInvisibleRenameWaitsForItsOwnHelper` shows the open case, usually within a few renames. One of them waited twice, for 10 s.
