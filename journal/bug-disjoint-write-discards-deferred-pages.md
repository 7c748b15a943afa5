# A write to another range discards deferred pages

## Found by

An independent tester of the mount, a model.

## Symptom

With `--timeout`, a job exited without `fsync` while its mount was cut off. Another mount wrote a different page, and the job's page was lost.

## Cause

The [check for later writes](bug-deferred-write-back-overwrites-retry.md) covers the whole file.

## Fix

Open. A check per page was rejected: if a retry of the job rewrites the file and leaves a page as it was, the former job's page would
replace synced data.

## Cost

None.

## Test

`TestKnownBugDisjointWriteDiscardsDeferredWriteback`.
