# A mount with the `/proc` of another PID namespace used the groups of unrelated processes

## Found by

An independent tester, a model.

## Symptom

The mount and its callers ran under `unshare --pid --fork` without `--mount-proc`. A user got `EACCES` in a directory of one of its supplementary groups.

## Cause

FUSE gives thread ids of the mount's namespace, and the mount looked them up in any `/proc`: for groups, signals, system calls and descriptors.

## Fix

`getProcDirectory` builds every such path. If `NSpid` shows that `/proc` belongs to another namespace, each caller counts as invisible. Refusing to mount was rejected: it would break containers whose callers are all outside.

## Test

`TestMountIgnoresTheProcOfAnotherPIDNamespace`.
