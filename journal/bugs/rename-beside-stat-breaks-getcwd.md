# `getcwd` gives `ENOENT` after a rename beside a lookup of the former path

## Found by

An independent tester of the mount, a model.

## Symptom

On one mount, a process polls `old/work` while another renames it to `new/work`. In 5 of 13 renames, `getcwd` in that directory then keeps giving
`ENOENT`, and `/proc` shows `new/work (deleted)`. The first release has it too.

## Cause

Inferred: the revalidation of `old/work` takes no lock of the parent, and gets `ENOENT` after the commit. The kernel then invalidates the dentry,
which has the new name by then.

## Attempts

[Returning the node to a lookup that read the entry before the rename](own-rename-makes-dotdot-stale.md) does not remove it. Answering every
overlapping lookup with the former entry was considered, and not tried: a revalidation that the mount reads after its reply to the RENAME equals
a new lookup, which must get `ENOENT`.

## Test

`TestKnownBugRenamedDirectoryLosesItsPath`.
