# The repetition of a restore did not report names that had left the trash

## Found by

An independent tester, a model.

## Symptom

After an interrupted `trash restore`, the repetition exited with 0 although 1,188 of 5,000 names had been purged.

## Cause

The count was checked only in directories that the same run had restored, since the entries of names that are back may expire.

## Fix

In a directory that an earlier run has restored, the restore fails if its names and those still to restore are fewer than its removal took.

## Test

`TestRestoreFailsIfNamesOfTheRemovalHaveLeftTheTrash`.
