# An invisible `RWF_APPEND` write starves beside other mounts' appends

## Found by

An independent tester, a model.

## Symptom

A caller that repeats the call after `EINTR` made 13 appends in 60 s beside 7 busy appenders under faults. One took 17 s. Nothing is lost.

## Cause

Each call names the end that the former one has learned. It gets [`EINTR`](invisible-append-overwrites.md) again if another mount has appended in between.

## Open

No fix was built. The mount could take a [turn](../conditional-commits.md) before it returns a second `EINTR`, but a caller that does not repeat its call would then delay all others.
`O_APPEND` is not affected.

## Test

`TestKnownBugInvisibleAppendStarvesBesideAppends`.
