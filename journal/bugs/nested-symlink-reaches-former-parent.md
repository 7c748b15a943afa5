# `..` after a nested or absolute link is misjudged in a moved directory

## Found by

An independent tester of the mount, a model.

## Symptom

Another client has moved the working directory. With `a/b/top -> ../..` and `a/b/chain -> top/../x`, the path `a/b/chain` opens the file of the
former parent. By the code, such a target that stays inside can give `ESTALE`, and so can `..` after a link with an absolute target.

## Cause

`checkLinkAscent` takes each name of a target for one level. `expandLinks` does not follow an absolute target, which depends on the caller's mounts.

## Attempts

[Expanding links](dotdot-after-symlink.md) repaired four of the five reported paths. Expanding targets too was considered, and not tried: READLINK
does not know of a move beforehand, so links in every directory would take more lookups.

## Test

`TestKnownBugNestedSymlinkReachesFormerParent`.

## Outcome

Fixed in c6f58a9e: `TestDotDotAfterSymlinkInMovedDirectory`. The call gives `ESTALE`. The manual names a remainder for `O_PATH`, which two paths with nested links did not show.
