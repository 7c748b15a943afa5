# Files that the first release imported read as zeros

## Found by

A developer, a model.

## Symptom

A read through a mount returns zeros, with no error.

## Cause

Such an inode has a size and no layout.

## Open

It cannot be told from a sparse file. See [bug-imported-files-read-as-zeros.md](bug-imported-files-read-as-zeros.md).

## Cost

None.

## Test

`TestKnownBugFirstReleaseImportReadsAsZeros`.
