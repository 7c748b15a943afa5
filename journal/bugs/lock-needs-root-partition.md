# With S3, a lock in a healthy partition needed the root's partition

## Found by

An independent tester, a model.

## Symptom

While the root's partition had no majority, `write` and `fsync` of an open file succeeded, and `flock` with `LOCK_NB` waited without end.

## Cause

A mount [registers in the root's partition](../server-locks.md#after-a-crash) before its first lock, and again after an idle minute.

## Fix

Locks wait for the registration for 3 s from its start. It then continues in the background. It takes no part in exclusion: it only lets the next mount of the machine find the locks of a crash.

At first the locks of a crash during that outage needed `rangefs lock release`. Now the mount keeps the registration in the bucket meanwhile, which costs each start of a mount one listing.
A read-only mount cannot, so its shared locks still need the command. A registration for the whole life of each mount would cover those, but would leave a row for each machine
that never returns, and a commit for each mount that never locks. A search of every partition at each start would cost mounts times partitions.

## Test

`TestLockNeedsNoRootPartition`, `TestNextBootReleasesTheLocksOfACrashWithoutRootPartition`, `TestLateRegistrationOfAnIdleMountEnds`.
