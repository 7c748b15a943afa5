# No copy of a busy data directory matches a dump

## Found by

A review of the manual, by a model.

## Symptom

The first release's order, a snapshot before the dump, now needs `--adopt-data-dir`. In a later copy, changed files give `EIO`.

## Cause

The dump and the copy are taken at different times. [The refusal](bug-restore-over-earlier-copy.md) replaced wrong bytes with an error.

## Fix

Open; none was tried.

## Cost

None.

## Test

None.
