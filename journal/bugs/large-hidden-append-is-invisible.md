# A large append of a hidden caller was neither readable nor synced

## Found by

An independent tester, a model.

## Symptom

After an append of 900,000 bytes through io_uring, `pread` returned nothing, `cp` made an empty copy, and `sync MOUNTPOINT` committed nothing.

## Cause

The mount could not tell whether the system call had another part, and held the append back for 5 s.

## Fix

A read, `sync MOUNTPOINT` and a timer of 1 s pass the kernel's lock of the inode, which the system call holds, and end the append. A `stat` cannot,
since the kernel sends the same request with that lock held.

## Test

`TestLargeInvisibleAppendIsCommittedWithoutAClose`.
