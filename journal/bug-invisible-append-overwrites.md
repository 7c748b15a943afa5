# An `RWF_APPEND` write can overwrite another mount's append

## Found by

A developer, a model.

## Symptom

The other append is lost, if the mount cannot read the caller's system call.

## Cause

A WRITE request does not carry the flag.

## Open

The mount returns `EINTR` where it detects the case. It misses an append that races with a local `stat` or `open`, or follows
another client's truncation. See [bug-concurrent-appends.md](bug-concurrent-appends.md).

## Cost

A plain write can get that `EINTR` too.

## Test

`TestAppendFlagOfInvisibleCallerKeepsOtherAppends` for the detected case; none for the rest.
