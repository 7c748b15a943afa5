# An expired file that is open only for reading gives `ESTALE`

## Found by

An independent tester of the mount, a model.

## Symptom

After the mount has paused for 90 s, `fchmod` of such an unlinked file, and an `open` through `/proc`, give `ESTALE`.

## Cause

The mount [copies the inode](bug-paused-mount-loses-unlinked-file.md) only of a file that it has opened for writing.

## Attempts

Open, and no fix was tried. The copy needs a content file, so the removal of a never-written file that is only being read would have to
create one and commit a layout.

## Test

`TestKnownBugCopyOfExpiredInodeIsIncomplete`.
