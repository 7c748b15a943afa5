# Under a lock, the kernel's size misses a truncation

## Found by

An independent tester of the mount, a model.

## Symptom

288 of 602 records that were written at `SEEK_END` under a lock landed at the end from before another mount's truncation.

## Cause

Only a reply lowers the kernel's size, and the kernel discards it after a concurrent write or invalidation.

## Fix

If that size may be too large, a granted lock delays the file's writes and other locks, and repeats a `stat` of the caller's descriptor in
`/proc` until the kernel has applied one. That is impossible for a caller outside the mount's PID namespace.

## Cost

One `/bin/sh` process for the first lock after another client's truncation.

## Test

`TestLockLowersKernelSize`; `TestKnownBugLockOutsideThePIDNamespaceKeepsKernelSize` for what is open.
