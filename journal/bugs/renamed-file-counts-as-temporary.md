# `trash restore` omitted a file that was renamed over a temporary one

## Found by

An independent tester, a model.

## Symptom

After `mkstemp`, a rename of an existing file over that name and an `unlink`, the restore of the directory omitted the file. The [mark of temporary files](../restore-of-one-removal.md) introduced it.

## Cause

The client identifies a creation by its name, and no rename ended that.

## Fix

A failed creation is forgotten. A rename through the same client forgets the creations of both names. One through another client does not; `--all` restores that file.

## Test

`TestFileThatReplacesATemporaryOneIsRestored`
