# A `stat` can wait for a transaction of a directory in its path

## Found by

A developer, a model.

## Symptom

The call through a mount waits while that transaction is unfinished.

## Cause

With `default_permissions`, each directory of a path gets a GETATTR.

## Open

The mount skips the wait only if the system call shows that no program receives the reply. See
[bug-mount-misses-permission-checks.md](bug-mount-misses-permission-checks.md).

## Cost

None.

## Test

None.
