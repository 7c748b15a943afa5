# A dump restored over newer contents shows them

## Found by

A review of the project's records by a model.

## Symptom

A file that was rewritten after the dump has its later bytes, cut or padded to its former size, and no error. One that was deleted
gives `EIO`.

## Cause

The data layer overwrites contents in place, and a dump holds only metadata.

## Fix

None. The former bytes no longer exist, so only a snapshot of the data directory restores them. An error would need a version of the
contents in both the inode and the content file. The times cannot serve: `utimensat`, `chmod` and a copy of the directory change one
without the other. This was not implemented.

## Test

`TestKnownBugRestoreOverNewerContents`.
