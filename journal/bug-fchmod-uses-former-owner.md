# `fchmod` checks a former owner

## Found by

A developer, a model.

## Symptom

After another client's `chown`, the new owner gets `EPERM` from `fchmod`, `fchown` and `futimens` until a `stat`.

## Cause

With `default_permissions`, now always on, the kernel checks the owner that it saw last.

## Open

The check precedes any request, so the mount cannot prevent it. See
[bug-mount-misses-permission-checks.md](bug-mount-misses-permission-checks.md).

## Cost

None.

## Test

`TestKnownBugFchmodUsesFormerOwner`.
