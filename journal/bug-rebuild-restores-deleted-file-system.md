# A rebuild restored a deleted file system, or failed on it

## Found by

An independent tester of the operator's tools, a model.

## Symptom

A file system that was deleted while one server was down was listed again after a rebuild. With another server lost, its gaps
failed the rebuild.

## Cause

Pending deletions were only in the managers' state, and one replica counted as proof of a file system.

## Fix

The [catalog](bug-incomplete-rebuild.md) has the last file system id. An id up to that one which the catalog lacks was deleted, so
the rebuild schedules the deletion of its replicas. Tombstones were rejected as proof, because moves leave them too.

An id from before an earlier rebuild is never taken as deleted, since that rebuild may have omitted it. Such a file system can
still return, as can one whose load was unfinished.

## Cost

None.

## Test

`TestRebuildFinishesTheDeletionOfAFileSystem`.
`TestKnownBugSecondRebuildRestoresDeletedFileSystem` shows the case of an earlier rebuild. The unfinished load has no test.
