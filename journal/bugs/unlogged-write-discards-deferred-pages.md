# A write without a record discards deferred pages

## Found by

An independent reviewer of the tests, a model.

## Symptom

A deferred write-back fails with `EIO` after another mount has written a different range of the file.

## Cause

That write left a gap in the [change log](disjoint-write-discards-deferred-pages.md). That takes a mount of the first release, a crash,
full storage, a truncation of stored bytes, or a write that stalls for 250 ms at the deferral.

## Open

An attempt merged the page despite the gap. The test passed, and `TestDeferredWritebackKeepsLaterWrites` failed.

No comparison of bytes can repair that. Let the deferred page change `old` to `olD`, and the other mount write either `O` or `Old`. Both leave `Old`
and a new modification time on the storage. The first needs the result `OlD`, and the second, whose `d` is synced, `Old`.

## Cost

None.

## Test

`TestKnownBugUnloggedWriteDiscardsDeferredWriteback`.

## Outcome

Mechanism replaced in c6f58a9e, by [immutable objects](../mount-on-immutable-objects.md): the change log is deleted, and a write-back compares extents (`TestDeferredWritebackIsMergedWithOtherMounts`).
