# A mount's own merge or compaction hid a conflict

## Found by

An independent tester, a model.

## Symptom

A killed job's write replaced the synced bytes of its retry, if its mount had first merged a page or compacted a range with those bytes.

## Cause

The state with which an abandoned write is compared follows the mount's own commits. Those two copy other clients' bytes, so the retry's write passed for the
mount's own.

## Fix

A copied range in which that state differs from the source becomes unknown, and so stays a conflict.

## Test

`TestOwnMergeHidesNoConflictFromAnAbandonedWrite`, `TestOwnCompactionHidesNoConflictFromAnAbandonedWrite`.
