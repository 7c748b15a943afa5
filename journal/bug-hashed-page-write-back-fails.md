# A write-back fails beyond 256 MiB of cached pages

## Found by

A developer, a model.

## Symptom

It gives `EIO` if another mount has changed the page.

## Cause

Such a page keeps only a hash, so the mount cannot merge the changes.

## Open

The error replaces a silent overwrite. See [bug-mapped-page-overwrites-write.md](bug-mapped-page-overwrites-write.md).

## Cost

None.

## Test

`TestMappedPagePastTheCopyLimitReportsConflict` checks the error.
