# A write-back fails beyond 256 MiB of cached pages

## Found by

A developer, a model.

## Symptom

It gives `EIO` if another mount has changed the page.

## Cause

Such a page keeps only a hash, so the mount cannot merge the changes.

## Fix

Further copies go to an unnamed file in the data directory. The hash only verifies them. If the storage was full when the page was read,
a write-back that must merge still fails with `EIO`.

## Cost

Beyond 256 MiB, each cached page of a file that is open for reading and writing is written to the storage, and uses space there until the
last close.

## Test

`TestMappedPagePastTheCopyLimitIsMerged`.

`TestKnownBugPageWithoutACopyIsNotMerged` shows what is open.
