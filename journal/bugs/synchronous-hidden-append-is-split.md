# A hidden caller's synchronous append of over 1 MiB is split

## Found by

An independent tester, a model.

## Symptom

Another mount's lines appear inside records of 3 MiB that were appended through io_uring with `O_SYNC`.

## Cause

The kernel sends a request for each MiB. None is marked as the last, and no FSYNC follows a direct write. So each reply may end the call, and must follow a
commit.

## Attempts

Holding a part back would break `O_SYNC` for a call that ends with it. Refusing a part that does not directly follow the former makes the call return a short
count, after which a program appends the rest, with the same result. It would also refuse the next call, which looks the same. Only a lock that stops other
mounts' appends between two requests would help, and a paused mount would then block them all. Use `fsync` after the append instead of `O_SYNC`.

## Test

`TestKnownBugSynchronousInvisibleAppendIsSplit`.
