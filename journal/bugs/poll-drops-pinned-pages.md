# The poll dropped pages that a direct read was filling

## Found by

An independent tester of the fixes, a model. The [poll](../mount-page-coherence.md) had caused it.

## Symptom

A program read a local file with `O_DIRECT` into its shared mapping of a rangefs file, and called `msync`. Another mount wrote 8 bytes outside the mapped range every 0.3 s. Up to all 32 MiB kept their former contents. And beside another mount's appends, a reader of a mapping of 256 MiB fetched all of it again each second.

## Cause

Each change by another client dropped every page of the file, and [a pinned page that is dropped loses its read](read-into-mapping.md). The mount cannot repair a read that it does not serve.

## Fix

Only the pages that have changed are dropped, also at an `open` or a lock. The extents of the two versions give the candidates. That alone is not enough, since they include this mount's own write-backs and any compaction, which are
the very pages in use. So a candidate stays if its clean copy equals the file.

A page that another client has really changed must go, pinned or not. So must those beyond 256 MiB or 5 s of comparisons.

## Cost

For each version of another client, while a file has pages: up to 16 reads of extents, and for a writable mapping one read of the cached pages that either mount has written since the last such version. After a truncation that is every cached page.
In return, no unchanged page is read again.

## Test

`TestOnlyChangedPagesAreDropped`, `TestAppendDropsNoEarlierPage`, `TestChangesCoverEveryByteThatMayDiffer`.
