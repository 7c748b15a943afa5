# `rsync -a` skips imported files

## Found by

A developer, a model.

## Symptom

The files keep giving `EIO` after the copy.

## Cause

`import` copies their metadata without contents, so they look unchanged.

## Open

Use `--ignore-times`. See [bug-imported-files-read-as-zeros.md](bug-imported-files-read-as-zeros.md).

## Cost

None.

## Test

`TestKnownBugRsyncSkipsImportedFile`.
