# The restore of a removed directory undid a committed SQLite transaction

## Found by

An independent tester, a model.

## Symptom

After `rm -rf` and `trash restore` of a shot, its database had lost its last transaction, and Git refused every commit. The exit code was 0.

## Cause

The restore took the latest entry of each name, however long before the removal it had been unlinked. That included journals and lock files.

## Fix

A restore takes only the names of the directory's own removal, and no temporary file. See [the design](../restore-of-one-removal.md).

## Test

`TestRestoreOmitsWhatPrecededTheRemoval`, `TestSlowRemovalBesideListingsIsOneRemoval`, `TestRestoreOfADirectoryOmitsTemporaryFiles`, `TestRestoreGivesARepositoryAsItWasBeforeItsRemoval`.

## Still open

The journal of a caller that the mount cannot see returns (`TestKnownBugRestoreRevivesTheJournalOfAnUnknownProcess`). Counting all such callers as one process was tried, and left their ordinary files in the trash.
