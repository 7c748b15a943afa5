# One large extended attribute ended every `sync` of its tree, and an interrupted file stayed for ever

## Found by

An independent tester, a model.

## Symptom

ext4 refused an attribute of 8,000 bytes with `ENOSPC`, and each run ended there. Separately, each interrupted `sync` of a single file left a temporary file, and `copied_count` included failed files.

## Cause

Every `ENOSPC` counted as a full disk. Only the walk of a directory deleted former temporary files, and the removal after SIGINT used the cancelled context.

## Fix

`ENOSPC` of an attribute fails only its entry. A temporary name ends in a hash of the final one, by which the copy of a single file finds its own. The removal has its own timeout.

## Test

`TestAttributeWithoutSpaceFailsOnlyItsEntry`, `TestSyncOfOneFileDeletesItsFormerTemporaryFile`, `TestInterruptedCopyIsNeitherCountedNorKept`.
