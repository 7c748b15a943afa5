# A lock outlives its last `close`

## Found by

An independent tester of the mount, a model.

## Symptom

4 of 72,310 non-blocking `flock` calls failed although the holder had closed the file. An OFD lock of a closed descriptor stayed until
an unrelated one closed. While 128 releases waited for one file, no lock of any other file ended.

## Cause

The kernel sends RELEASE in the background, at most 128 at a time, and reuses the owner id before then.

## Fix

The mount records the handle of each locked range, and a RELEASE ends exactly those ranges. It answers a RELEASE before it waits.
A `close` of a handle with such locks sets a byte of `closing.lock` until the RELEASE, and contenders on any mount retry meanwhile.

FLUSH does not tell whether a `close` is the last, so that wait ends after 250 ms. A later RELEASE, as behind 128 reads or write-backs
that wait, still gives `EAGAIN`. With 4,096 background requests instead, the test passed 5 of 5 runs. That was not kept: it only moves the limit,
lets waiting requests take 1 GiB of buffers, and does not help if the holder's mount stalls.

`fuse_file_release` (Linux 6.12.124) waits for the RELEASE only on virtio-fs. So the `close` of a duplicate, and a last `close` with a late RELEASE, look the same
for any length of time, and a non-blocking request must return in the first case.

Later kernels call `fuse_file_put(ff, false)` for `fuseblk` too (commit 26e5c67deb2e), so that type of mount is no remedy.

An attempt let a contender wait for as long as the mark exists, and kept the mark for 5 s. A request behind a RELEASE that was 2 s late then succeeded. But when the holder closed a duplicate and its mount was paused for 10 s,
`flock(LOCK_NB)` blocked for all 10 s, instead of 250 ms. Each child of a script under `flock` closes a duplicate, so that is the usual state of a holder that fails. The attempt was discarded.

## Cost

A refused non-blocking request makes two attempts. It takes up to 250 ms just after the holder has closed a duplicate descriptor.

## Test

`TestLateReleaseEndsOnlyItsOwnLocks`, `TestLockWaitsForReleaseOfClosedDescriptor`, `TestWaitingReleasesDoNotBlockOtherFiles`,
`TestKnownBugFlockOutlivesClose`

## `F_GETLK`

It did not wait for the RELEASE, and so reported the lock of a closed descriptor. It now repeats as a non-blocking request does, which costs a second query for each conflict.
`TestLockQueryWaitsForReleaseOfClosedDescriptor`. xfstests generic/478, which first showed it, was not run again.
