# An `RWF_APPEND` write can overwrite another mount's append

## Found by

A developer, a model.

## Symptom

The other append is lost, if the mount cannot read the caller's system call.

## Cause

A WRITE request does not carry the flag.

## Fix

A write at the kernel's size [fails once](concurrent-appends.md) if it would overwrite. The mount had one estimate of that size, which was
wrong beside a local `stat` or `open`, and after another client's truncation. It now also keeps each former size for 2 s, as long as the
kernel may take to act on a reply, or until a lock, a truncation or a write past it.

## Cost

A plain write at such a size can get that `EINTR` too. Without the flag, either other result could lose data.

## Test

`TestAppendFlagOfInvisibleCallerKeepsOtherAppends`, `TestAppendFlagOfInvisibleCallerFollowsSizeChanges`;
`TestKnownBugInvisibleOverwriteIsInterrupted` for the cost.

## What remains

Such an append [can miss a truncation](invisible-append-misses-truncation.md).

## Outcome

The overwrite stays fixed. c6f58a9e replaced the expected failure of its cost with an ordinary test in `test/mount/differences_test.go`, which asserted the `EINTR`.
