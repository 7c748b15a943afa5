# An invisible `RWF_APPEND` write starves beside other mounts' appends

## Found by

An independent tester, a model.

## Symptom

A caller that repeats the call after `EINTR` made 13 appends in 60 s beside 7 busy appenders under faults. One took 17 s. Nothing is lost.

## Cause

Each call names the end that the former one has learned. It gets [`EINTR`](invisible-append-overwrites.md) again if another mount has appended in between.

## Fix

A write that is refused within a second of another takes a [turn](../conditional-commits.md) before it returns, and the next repetition commits in that turn. A caller that does not repeat its call delays the other
mounts once, for about as long as it had been refused, and at least 50 ms. A caller that waits longer than its turn can still be refused again.

Taking a write with the same bytes at the raised size for the repeated append would need no turn. It was rejected, since that may be the next `pwrite` of zeros, which would then land at another offset.

## Cost

One such caller beside three mounts with synced appends, for 4 s, in three alternating runs on three cores of a busy machine:

| | Before | After |
|---|---|---|
| Its appends | 4, 0, 2 | 625, 563, 572 |
| Its longest wait in seconds | 1.25, 4.0, 2.18 | 0.06, 0.05, 0.05 |
| The appends of the others | 4,634, 4,628, 4,850 | 2,027, 1,708, 1,700 |

## Test

`TestRepeatedWriteAtTheEndSucceedsBesideAppends`. The former test made each attempt wait for another mount's append, which no turn can prevent.
