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

## Fix

A time in each extent would not have been exact either: a compaction merges old and new bytes into one extent. So the evidence is in the object.

- A compaction's object ends with the extents that it has replaced. `traceCompactions` follows those lists back until it reaches the extents from before the
  `close`, or a write. The servers and earlier readers see only an object with unreferenced bytes. A mount's own compactions need no special case any more.
- The comparison uses the last extents that the mount has read of the range, of whichever version, and a hole if it has read none. Object ids are never reused, and a
  hole or a truncation changes the truncation id. So equal extents prove that nobody has written the range, however old they are.
- An `open` for writing reads all extents instead of the first 1,000. The first write already did that, but too late for an outage.

## Cost

40 bytes of storage for each replaced extent, and 16 for each compaction. An `open` for writing takes a request for each 1,000 extents, which is 8 GB of sequential writes.
A view with unread extents costs a copy of the known ones. An abandoned write reads up to 41 kB of each object that has changed in its range.

## What remains

The write is dropped without the evidence: after a compaction by a mount of 65ef5a25, and after two compactions of which the first one's object was collected. By default that takes an outage of 24 hours.

## An earlier write that the mount had not seen

A stalled upload sends no attempt, so the mount never learned of such a write, although it could reach the servers. A `close` that has waited for 0.5 s now refreshes the view, at the cost of one read.
Doing so at once would add a request to each file. Doing so when the `close` gives up would take the output of an early retry for an earlier write.

If the mount is cut off, no fix is possible without a clock. Whether the other client writes just before or just after the `close` gives up, the mount receives the same messages, and the servers' log differs only in its times.
[A tolerance of change times](../conditional-commits.md) was built and replaced, since a clock that is set back lets it overwrite a retry. `TestKnownBugAbandonedWriteIsDroppedForAnEarlierWrite` has that case.

## Test

`TestWriteThatIsAbandonedInAStorageOutageFollowsAnEarlierWrite`, `TestAbandonedWriteIsDroppedAfterCompactionsOnlyIfItsRangeWasWritten`, `TestAbandonedWriteToAFileWithManyExtentsIsDroppedOnlyIfItsRangeWasChanged`.
