# A content file that was copied in part reads as zeros

## Found by

An independent tester of the backup's fixes, a model.

## Symptom

`cp -a` of the data directory failed with `ENOSPC`, and `cp -au` then skipped the partial file. It read as zeros from there on, and `fsck`
found nothing.

## Cause

[The check](bug-rolled-back-data-directory.md) compares only times, and the partial file has a new one. Its missing end looks like a hole.

## Fix

The size in the layout now counts only bytes that are both committed and synced. An `open` refuses a content file that is shorter than that,
than the inode, and than the start of any discarded or extended range. These keep it from refusing an intact file:

- The commit is conditional, also that of a truncation, so a late one cannot restore a larger size.
- A mount of the first release truncates without a new layout, which only [cluster version 2 records](bug-restore-refuses-commits-of-first-release.md).
  So the size counts only with a suffix, which servers remove before that version.
- That mount also shrinks the content file before its commit. The check waits until the file is 2 s old, by the reader's clock.
- The commit syncs even if a write has kept the file's time, since a power failure could otherwise shorten it.
- An adoption, or the removal of `trusted.rangefs.restores`, accepts short files.

The first attempt used the whole size of the content file, and was undone. It gave `EIO` for an intact file, since that size included
another mount's uncommitted bytes, which a truncation had then removed without a new layout.

Two mounts and one of the first release made 18,403 random writes, appends, truncations and reads of four files without an error, and 19,050
beside a server of the first release.

## Open

No fix is possible for a file without such a layout. `pix` and a truncation to 6 bytes through a mount of the first release leave the same
inode and content file as a partial copy of `pixels`.

## Cost

One byte per layout, one `stat` per `open` and `fsync`, and two server reads per truncation that discards bytes. A commit within the
timestamp of the previous one no longer skips its `fsync`. While a mount of the first release is stalled within a truncation, the file gives
`EIO` instead of zeros.

## Test

`TestShortContentFileIsRefused`; `TestHoleAfterErasedBytesIsReadable`, `TestAcceptedLaterContentsArePadded` and
`TestCommittedSizeNeedsClusterVersion2` for intact files; `TestKnownBugShortContentFileOfFirstReleaseReadsAsZeros` for what is open.
