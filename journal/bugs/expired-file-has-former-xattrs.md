# An expired file has former extended attributes

## Found by

A developer, a model.

## Symptom

Two mounts have a file open. One unlinks it, the other changes an extended attribute, and the first pauses for 90 s. It then reads the
former value.

## Cause

The servers have deleted the inode, and [the mount's copy](paused-mount-loses-attributes.md) has only what that mount has seen.

## Attempts

Open, and no fix was tried. The change can come during the pause, so no refresh of the copy can see it. Unlike a change of the size, it
leaves no trace in the content file. Refusing the copy would lose the attributes of every such file again. A fix needs the servers to keep
a record of the inode after the session has expired.

## Test

`TestKnownBugCopyOfExpiredInodeIsIncomplete`.

## Outcome

Fixed in c6f58a9e: `TestPausedMountReadsItsExpiredFilesAndRefusesChanges`.
