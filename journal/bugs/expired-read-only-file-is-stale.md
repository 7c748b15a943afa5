# An expired file that is open only for reading gives `ESTALE`

## Found by

An independent tester of the mount, a model.

## Symptom

After the mount has paused for 90 s, `fchmod` of such an unlinked file, and an `open` through `/proc`, give `ESTALE`.

## Cause

The mount [copied the inode](paused-mount-loses-unlinked-file.md) only of a file that it had opened for writing.

## Fix

The mount copies the inode of every open file that it unlinks. A copy without a content file is valid while no mount has stored bytes for it.

## Open

A never-written file that is reopened for writing after the expiry gives `ESTALE`. Its removal would have to commit a layout, after which the descriptors
of other mounts, which have no content file open, could give `ESTALE` without any pause.

## Cost

Two more reads in the removal of a file that is open only for reading.

## Test

`TestPausedMountKeepsUnlinkedFiles`, `TestKnownBugCopyOfExpiredInodeIsIncomplete`.

## Outcome

Still open, and wider since c6f58a9e, which deleted the copies of inodes: after the expiry every such file can be read, but each change gives `ESTALE` (`TestPausedMountReadsItsExpiredFilesAndRefusesChanges`).
