# An abandoned write is dropped although nothing conflicts with it

## Found by

An independent tester, a model.

## Symptom

A `close` gives up in an outage, and another client then writes elsewhere in the file. The abandoned write is dropped if that client has compacted its range, or
if the mount had not read the extents of the range. The log and `failed_commits_total` show it.

## Cause

Only the extents show which ranges were written since, and a compaction replaces them too.

## Attempts

Appends and writes past the end now survive. Comparing the bytes of both versions would overwrite a retry that has written the former bytes again, which
`TestLateWriteBackIsMergedUnlessItsBytesWereWritten` forbids. A mark on the objects of compactions hides such a write once it is compacted. An exact answer
needs the time of the last write in each extent, which changes the stored format. Dropping is the safe side: the `close` has failed, and the retry's `fsync` has
not.

## Test

`TestKnownBugAbandonedWriteIsDroppedAfterACompaction`.
