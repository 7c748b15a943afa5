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

An attempt to remove the `ESTALE` failed only the read-ahead, and held back the replies to appends for 30 ms, so that the kernel would adopt the
size of its repeated read. The test then passed 10 of 10 runs. Beside a loop of `flock`, 3 of 10 runs got zeros and 4 `ESTALE`; without the
attempt, all got `ESTALE` first. `fuse_read_update_size` ignores a short read after any other reply or notification, and does not tell the mount.
The attempt was discarded, since it replaced an error with wrong bytes.

## Cost

`sendfile` can give `ESTALE` after another mount's truncation.

## Test

`TestSendfileAfterStatGetsNoPadding`; `TestKnownBugSendfileBesideSizeChanges` for what is open.
