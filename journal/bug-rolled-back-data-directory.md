# A rollback of the data directory can be missed

## Found by

An independent tester, a model.

## Symptom

A stale data directory serves former contents.

## Cause

Its generation rises only 3 to 6 s after a write.

## Open

Other rollbacks are refused. One in place is missed if the mount crashed within that time. See
[bug-restored-copy-shares-contents.md](bug-restored-copy-shares-contents.md).

## Cost

One commit and two syncs per 3 s of writing.

## Test

`TestRollbackOfDataDirectoryIsDetected`; `TestKnownBugRolledBackDataDirectory` for what is open.
