# A `stat` can wait for a transaction of a directory in its path

## Found by

A developer, a model.

## Symptom

The call through a mount waits while that transaction is unfinished.

## Cause

With `default_permissions`, each directory of a path gets a GETATTR.

## Open

The mount skips the wait only if the system call shows that no program receives the reply
([bug-mount-misses-permission-checks.md](bug-mount-misses-permission-checks.md)). A path with `..` or a symbolic link can end at any
directory on its way, and the request does not say which GETATTR is the last. Skipping the wait there could give a `stat` a time and a link
count that lack an acknowledged rename, so no change was made.

## Cost

None.

## Test

`TestKnownBugStatWaitsForTransactionOfAncestor`.
