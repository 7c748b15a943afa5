# Locks beside truncations stall a file

## Found by

An independent tester of the fixes, a model.

## Symptom

Outside the mount's PID namespace, `flock` loops beside `ftruncate` and `pwrite` stall the file for 2 s at a time, for 24 s of 25. The
first release has no such stall.

## Cause

Not traced. Probably the mount's own `removexattr`, with which it [waits for the inode's lock](bug-setxattr-waits-for-own-lock.md), holds that
lock while its GETATTR waits for it again.

## Open

No fix was tried. Requests of the mount's own threads could skip that wait.

## Cost

None.

## Test

`TestKnownBugInvisibleLocksStallTruncation`.
