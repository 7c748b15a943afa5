# A `stat` can wait for a transaction of a directory in its path

## Found by

A developer, a model.

## Symptom

The call through a mount waits while that transaction is unfinished.

## Cause

With `default_permissions`, each directory of a path gets a GETATTR.

## Open

The mount skips the wait only if the system call shows that no program receives the reply
([mount-misses-permission-checks.md](mount-misses-permission-checks.md)). It now also follows relative symbolic links, whose targets it has read.

A path with `..` or an absolute link can leave the mount. Its last name may then be a link or a bind mount elsewhere that leads to any directory here, with no lookup,
so no request says which GETATTR is the last. Skipping the wait there could give a `stat` a time and a link count that lack an acknowledged rename.

## Cost

None.

## Test

`TestUnfinishedTransactionBlocksOnlyTheStatOfItsDirectory`, `TestKnownBugStatWaitsForTransactionOfAncestor`.

## Outcome

Still open. c6f58a9e replaced the expected failure with `TestStatThroughDotDotWaitsForTransactionOfAncestor`, which asserts the wait.
