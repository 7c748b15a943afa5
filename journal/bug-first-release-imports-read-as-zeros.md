# Files that the first release imported read as zeros

## Found by

A developer, a model.

## Symptom

A read through a mount returns zeros, with no error.

## Cause

Such an inode has a size and no layout.

## Open

No fix is possible. With that release's program, an imported file and one from `truncate -s 6` and `touch -d` on a mount differed only in name,
number and change time. Neither has a layout or a content file, and the second must read as zeros. See [bug-imported-files-read-as-zeros.md](bug-imported-files-read-as-zeros.md).

## Cost

None.

## Test

`TestKnownBugFirstReleaseImportReadsAsZeros`.
