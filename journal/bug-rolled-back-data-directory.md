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

Raising the generation in each commit was tried and undone. On a local disk, 16 writers on four mounts fell from 869 and 1,057 synced files
per second to 362 and 314. Every `close` and `fsync` of the file system then needs one polled lock and the root partition, so a stopped mount
or an outage there would either stall all of them or reopen the gap.

## Cost

One commit and two syncs per 3 s of writing.

## Test

`TestRollbackOfDataDirectoryIsDetected`; `TestKnownBugRolledBackDataDirectory` for what is open.
