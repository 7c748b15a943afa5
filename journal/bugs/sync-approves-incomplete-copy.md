# `sync` exited with 0 although the destination was unreadable, torn or not durable

## Found by

An independent tester, a model.

## Symptom

- Into a mount, it skipped every imported file.
- A restore from a backup skipped the files whose objects were lost.
- Beside a mount of cluster version 2, it copied a mixture of two versions of a content file.
- After a power loss, the last files of a local destination had only their temporary names.

## Cause

Equal sizes and times were taken for equal contents. A content file was taken for immutable. Only the files were synced, not their renames.

## Fix

A file in a mount is skipped only if its first byte can be read. A restore verifies. A content file is read twice. A local destination ends with `syncfs`.

## Cost

An open and a read for each skipped file in a mount. A restore reads both sides whole.

## Test

`TestSyncIntoAMountAddsTheContentsOfAnImport`, `TestSyncFromABackupReplacesFilesWhoseObjectsAreLost`, `TestOverwriteOfAContentFileIsNoticed`, `TestFailedSyncOfTheDestinationFailsTheRun`.
