# A `setxattr` waits for its own lock

## Found by

An independent tester of the mount's fixes, a model.

## Symptom

Outside the mount's PID namespace, a `setxattr` or a `link` after a `futimens` and another mount's append takes up to 2 s.

## Cause

Its GETATTR [waits for the kernel's lock](touch-discards-mapped-writes.md) of the inode or of the root, which its caller holds.

## Open

The request equals that of a `stat`, and the mount cannot tell who holds the lock. A shorter wait would lose mapped writes more often. The kernel's
change time does not show that the `futimens` has ended, since a lookup sets it too.

An attempt queued for the lock 10 ms before each reply to such a `futimens`, to get it ahead of any later call. The test then passed. But beside a loop
of appends, 5 of 10 `fsetxattr` calls that directly followed an `fchmod` still stalled: a running thread takes the lock before the one that is woken.
The attempt was discarded.

## Cost

None.

## Test

`TestKnownBugInvisibleSetxattrStalls`.

## Outcome

Still open. c6f58a9e replaced the expected failure with `TestInvisibleSetxattrAfterOtherAppendEnds`, which accepts the wait.
