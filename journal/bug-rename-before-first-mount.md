# A rename before the first mount of a restore showed later contents

## Found by

An independent tester of the operator's tools, a model.

## Symptom

The original rewrote a file after the `load`. After `rangefs mv` in the restored file system, it read as the later bytes and zeros.

## Cause

[An earlier fix](bug-restore-refuses-later-files.md) took any change of the inode for a write by a mount of the first release.

## Fix

That exception now needs a store without an owner record, and equal sizes. Open: with both, nothing tells the two cases apart, since
mounts of the first release leave no record.

## Cost

A file that a mount of the first release writes before the first newer mount of a restore gives `EIO`, if newer mounts had used the
original or the file ends in a hole.

## Test

`TestRenameBeforeTheFirstMountShowsNoLaterContents`; `TestKnownBugRestoreOverFirstReleaseShowsLaterContents` for what is open.
