# The offset after an append misses other mounts' appends

## Found by

An independent tester of the mount, a model.

## Symptom

Without a lock, `lseek(SEEK_CUR)` gives too low an offset.

## Cause

The kernel computes it from its own size, and sends no request. `fuse_direct_io` adds only the count of the reply, which cannot exceed that of the request.

## Open

Returning `EINTR` to repeat the append was tried and discarded: stdio does not repeat it. See
[kernel-keeps-stale-size.md](kernel-keeps-stale-size.md).

## Cost

None.

## Test

`TestKnownBugOffsetAfterAppend`.

## Outcome

Still open. c6f58a9e made its test an ordinary one that accepted this behaviour. It is an expected failure again: `TestKnownBugOffsetAfterAppend`.
