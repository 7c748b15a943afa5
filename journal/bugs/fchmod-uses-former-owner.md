# `fchmod` checks a former owner

## Found by

A developer, a model.

## Symptom

After another client's `chown`, the new owner gets `EPERM` from `fchmod`, `fchown` and `futimens` until a `stat`.

## Cause

With `default_permissions`, now always on, the kernel checks the owner that it saw last.

## Open

The check precedes any request, so the mount cannot prevent it. See
[mount-misses-permission-checks.md](mount-misses-permission-checks.md).

In an experiment on Linux 7.3, the mount process was stopped with SIGSTOP. An `fstat` waited for it, but `fchmod` and `futimens` gave the new owner `EPERM` in 0.02 ms.
`fuse_do_setattr` (Linux 6.12) calls `setattr_prepare` without a refresh, also after an invalidation. Only the absence of `default_permissions` skips that check, and
without it the mount misses other checks. A later `fs/fuse/dir.c` (commit 006ff7498fe8) has the same order, and `fuse_setattr` refreshes only to clear a set-ID bit.

## Cost

None.

## Test

`TestKnownBugFchmodUsesFormerOwner`.
