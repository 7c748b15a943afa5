# A write without a record discards deferred pages

## Found by

An independent reviewer of the tests, a model.

## Symptom

A deferred write-back fails with `EIO` after another mount has written a different range of the file.

## Cause

That write left a gap in the [change log](bug-disjoint-write-discards-deferred-pages.md). That takes a mount of the first release, a crash,
full storage, a truncation of stored bytes, or a write that is in progress at the deferral.

## Open

Without the range, the write-back could replace synced data. The linked file has the rejected alternative.

## Cost

None.

## Test

`TestKnownBugUnloggedWriteDiscardsDeferredWriteback`.
