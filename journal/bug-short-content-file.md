# A content file that was copied in part reads as zeros

## Found by

An independent tester of the backup's fixes, a model.

## Symptom

`cp -a` of the data directory failed with `ENOSPC`, and `cp -au` then skipped the partial file. It read as zeros from there on, and `fsck`
found nothing.

## Cause

[The check](bug-rolled-back-data-directory.md) compares only times, and the partial file has a new one. Its missing end looks like a hole.

## Open

Refusing a content file that is shorter than both the inode and the size in its layout, with no discarded range, was built. It found this
case, but also gave `EIO` for an intact file: the layout's size included another mount's uncommitted bytes, which a truncation had then
removed without a new layout. It was undone.

Not tried: recording only a size that is both committed and synced, and renewing it at every erasure.

## Cost

None.

## Test

`TestKnownBugShortContentFileReadsAsZeros`
