# A rename can be refused for a state that another client has just changed

## Found by

A review of the project's records, by a model.

## Symptom

Another client moves one file between `a` and `b`. A caller outside the mount's PID namespace gets `EEXIST` from `RENAME_NOREPLACE`, although
the names never exist together. The call has no effect. The two other gaps in [mount-kernel-races.md](../mount-kernel-races.md) were not reproduced.

## Cause

The kernel refuses from two lookups, without a request. LOOKUP carries only the parent and the name (`fuse_lookup_init`, Linux 6.12), so the
mount recognizes the target of a rename only by reading the system call.

## Open

No fix was built. Without the system call, each remedy also hits other calls: hiding the target gives a `stat` a false `ENOENT`, and
`ESTALE` reaches the program in `mkdir` and `link`, which do not repeat their last lookup.

No reply is right for every caller. A rename of `a` to `b` sends two lookups with thread id 0. So do an `access` of `a` and a concurrent `mkdir` of `b`. If another client moves `a` to `b`
between them, the `mkdir` must not get `ESTALE`, a concurrent `stat` of `b` must not get `ENOENT`, and the reply that `b` exists makes the kernel refuse the rename.
The [false success](invisible-rename-is-skipped.md) of such a rename was narrowed.

## Cost

None.

## Test

`TestKnownBugInvisibleRenameFailsForFormerState`.
