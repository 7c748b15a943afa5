# A content file that was copied in part reads as zeros

## Found by

An independent tester of the backup's fixes, a model.

## Symptom

`cp -a` of the data directory failed with `ENOSPC`, and `cp -au` then skipped the partial file. It read as zeros from there on, and `fsck`
found nothing.

## Cause

[The check](rolled-back-data-directory.md) compares only times, and the partial file has a new one. Its missing end looks like a hole.

## Open

Two checks were built, and undone because they refused intact files.

The first used the whole size of the content file at its commit. That included another mount's uncommitted bytes, which a truncation had then
removed without a new layout.

The second counted only committed and synced bytes, from cluster version 2 on, and refused a content file that was shorter than that, than the
inode, and than the start of any discarded or extended range. It waited until the file was 2 s old, since a mount of the first release shrinks
it before its commit. It passed 37,453 random calls beside such a mount, but a tester then found
[six regressions](size-check-refuses-intact-files.md).

Such a mount's unfinished truncation leaves the same inode and content file as a partial copy, so a check must first exclude that release.

## Cost

None.

## Test

`TestKnownBugShortContentFileReadsAsZeros`

## Outcome

Mechanism replaced in c6f58a9e, by [immutable objects](../mount-on-immutable-objects.md): a short object gives `EIO` (`TestDamagedObjectFailsRead`). A content file of an earlier release still has no recorded length.
