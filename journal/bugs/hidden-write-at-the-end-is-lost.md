# A hidden caller's write at the end is lost after another mount's write there

## Found by

An independent tester, a model.

## Symptom

Its `close` fails with `EIO`.

## Cause

The request does not say whether the call was a `pwrite` or had `RWF_APPEND`, and the conflict shows only at the commit.

## Attempts

The failure no longer takes the writes of other handles with it. After the conflict no result suits both calls: an overwrite destroys a synced append, and a
move shifts the bytes of a `pwrite`. Only a commit inside each call can return `EINTR` in time. Every sequential write of such a caller is at the end, so each
would take the 3 ms of a synced write instead of 0.15 ms. The loss is always reported, so that was not chosen.

## Test

`TestKnownBugBufferedInvisibleAppendIsLost`, `TestFailedWriteAtTheEndLosesNoWriteOfAnotherFile`.
