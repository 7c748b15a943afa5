# An append of many vectors is split

## Found by

An independent tester of the mount, a model.

## Symptom

Outside the mount's PID namespace, another mount's appends split about 31% of the records that `writev` appended from 40 vectors. No byte was lost.

## Cause

`fuse_get_user_pages` ends a request after 32 pages, and each vector takes at least one. Without the system call, the mount
[expects a further part](append-holds-size-lock.md) only after 64 KiB.

## Open

A WRITE does not tell whether it is the last of its call, so any append of 32 bytes may have a further part. Keeping the size lock after each
was tried. The test passed, but one line of 40 bytes delayed another mount's append by 5.0 s, and the release can still fall within a call. More pages per request would only move the limit,
to 256 of the 1,024 vectors that a call may have.

## Test

`TestKnownBugInvisibleVectorAppendIsSplit`.

## Outcome

Fixed in c6f58a9e, up to 256 vectors: `TestInvisibleVectorAppendIsWhole`. Beyond that it is still open: `TestKnownBugInvisibleVectorAppendIsSplit` now has 1,024.
