# A descriptor that had read a removed file gave `ESTALE`

## Found by

An independent tester, a model.

## Symptom

A mount had read a file of 100 extents. Another appended to it, the first opened it again, and the second removed it. 200 s later the first descriptor gave `ESTALE`, although the objects stay for 24 hours.

## Cause

The view drops its extents at each new version, and above 64 only a read fetches them, one page at a time. By then the servers had forgotten the inode.

## Fix

Once a file has been read, a view that lacks extents loads them all after 30 s, or at once if the file is deleted. Loading them in each refresh would cost up to 263 reads for each `stat` of a growing file.

## Cost

A file that stays open for 30 s after a read takes memory for all its extents, and one read for each 1,000. That repeats every 30 s while its version changes and something refreshes its view.

## Test

`TestReaderOfManyExtentsOutlivesTheDeletedInode`.
