# No copy of a busy data directory matches a dump

## Found by

A review of the manual, by a model.

## Symptom

The first release's manual put the snapshot before the dump, so files that were written in between had former contents or zeros. That
order now needs `--adopt-data-dir`. In a later copy, changed files give `EIO`. No order restores every file.

## Cause

Contents are overwritten in place, and the dump and the copy are taken at different times.

## Open

One attempt worked and was set aside. `dump --data-dir DIR --snapshot-command COMMAND` locked all of `size.lock` and `open.lock`, which stops
every write and the reclaimer, took the cut, and ran the operator's copy. With four writers on two mounts, every restored file matched in
20 of 20 runs, and without either lock some gave `EIO`. But it was a new feature that left the default procedure as it is. It also stalled every
writer for about 3 s plus the copy, or for as long as `dump` was stopped.

The default procedure would have to keep each file's former contents after a dump. A first write would then copy the whole file, and no mount
knows when the operator's copy has ended.

## Cost

None.

## Test

`TestKnownBugNoCopyOfBusyDataDirectoryMatchesDump`

## Outcome

Mechanism replaced in c6f58a9e, by [immutable objects](../mount-on-immutable-objects.md): a dump names its objects, which a later write does not change (`TestBackupBesideWritersRestoresCommittedVersions`).
