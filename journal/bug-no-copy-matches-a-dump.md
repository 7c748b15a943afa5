# No copy of a busy data directory matched a dump

## Found by

A review of the manual, by a model.

## Symptom

The first release's manual put the snapshot before the dump, so files that were written in between had former contents or zeros. That
order now needs `--adopt-data-dir`. In a later copy, changed files give `EIO`. No order restored every file.

## Cause

Contents are overwritten in place, and the dump and the copy were taken at different times.

## Fix

`dump --snapshot-command` takes the cut and runs the copy within one pause of the writes. Only the operator knows how to copy the storage,
so this needs flags. Mounts need no new protocol: every change of contents takes its inode's byte of `size.lock`, and the reclaimer respects
`open.lock`, so `dump` locks both files whole. It bisects around the busy bytes and then waits for each, since a wait for the whole
range could starve. The locks end with the process.

Keeping each file's former contents after a dump was rejected: a first write would copy the whole file, and no mount knows when the copy
has ended.

## Cost

Writes wait for about 3 s plus the command's duration.

## Test

`TestSnapshotOfBusyDataDirectoryMatchesDump`, which fails without either lock; `TestFailedSnapshotFailsDumpAndResumesWrites`.
