# A rename before the first mount of a restore showed later contents

## Found by

An independent tester of the operator's tools, a model.

## Symptom

The original rewrote a file after the `load`. After `rangefs mv` in the restored file system, it read as the later bytes and zeros.

## Cause

[An earlier fix](bug-restore-refuses-later-files.md) took any change of the inode for a write by a mount of the first release.

## Fix

That exception now needs equal sizes, and a write that follows the clean end of the former owner's last mount. Refusing it for every
store with an owner record was tried first, and brought the earlier bug back. Open: without an owner record nothing tells the two
cases apart.

## Cost

A file that a mount of the first release writes before the first newer mount of a restore gives `EIO`, if the original's last mount
crashed or the file ends in a hole.

## Test

`TestRenameBeforeTheFirstMountShowsNoLaterContents`, `TestFirstReleaseWritesAfterTheFormerOwnerAreKept`;
`TestKnownBugRestoreOverFirstReleaseShowsLaterContents` for what is open.
