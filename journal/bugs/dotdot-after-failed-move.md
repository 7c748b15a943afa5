# `..` leads to the former parent after the kernel has refused to move a dentry

## Found by

An independent tester of the mount, a model.

## Symptom

Another client moves a working directory from `old` to `new`. This mount looks up the new path during an unrelated rename between two
directories. Then `../x` is `old/x`, in 10 of 10 trials, and `unlink("../x")` deletes that file.

## Cause

`nodeTable.acquire` records the new parent before the kernel tries the move, which fails on the rename mutex. `checkPathAscent` then sees no
difference from the servers' parent.

## Attempts

[The refusal of `..`](dotdot-resolves-to-former-parent.md) misses this case. Refusing while `isUncertain` is set was considered, and not tried: the
kernel does not report the outcome of a move, so that flag can also stay set after a successful one, where `..` is right.

## Test

`TestKnownBugDotDotAfterFailedMoveReachesFormerParent`.

## Outcome

Fixed in c6f58a9e: `TestDotDotAfterFailedMoveDoesNotReachFormerParent`.
