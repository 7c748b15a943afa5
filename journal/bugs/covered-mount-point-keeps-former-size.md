# A lock misses a truncation if the mount point is covered

## Found by

A model that compared the manual with that of the first release.

## Symptom

With a tmpfs over the mount point, a caller outside the mount's PID namespace took a lock after another client's truncation. The kernel kept the size 12 instead of 6.

## Cause

The mount [lowers that size](kernel-size-misses-truncation.md) through the caller's descriptor in `/proc`, or else through its mount point. Here it reaches neither.

## Fix

Open. These options were rejected by reasoning, and not built. A descriptor of the root would make `umount` fail with `EBUSY`. A detached copy of the
mount would keep the process running after `umount`. Failing the lock would also fail it wherever the open through the mount point only times out.

## Cost

None.

## Test

`TestKnownBugCoveredMountPointKeepsFormerSize`.

## Outcome

Fixed in c6f58a9e: `TestLockLowersKernelSizeOfCoveredMount`. The fix needs a mount that runs as root.
