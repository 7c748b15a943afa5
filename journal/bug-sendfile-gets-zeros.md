# `sendfile` and mappings can return zeros

## Found by

A developer, a model.

## Symptom

630 of 6,965 calls beside an appender held zeros.

## Cause

The page cache pads a short READ reply.

## Open

Dropping padded pages reduced that to 0 of 63,000. A reader that is preempted on a cached page can still get zeros. See
[bug-reader-gets-zeros.md](bug-reader-gets-zeros.md).

## Cost

`sendfile` can give `ESTALE` after another mount's truncation.

## Test

`TestSendfileAfterStatGetsNoPadding`; `TestKnownBugSendfileBesideSizeChanges` for what is open.
