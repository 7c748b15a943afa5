# The deletion of a snapshot freed its objects without a retention

An independent tester found it. A dump of a snapshot, the deletion of that snapshot and a copy of the data directory 12 s later lost all 20 files, with a retention of 60 s.

**Cause.** A collector listed each queued object without a check, which started its retention although a snapshot still had it. The deletion of a snapshot also queues
objects of which a live file still has a part, with the same effect at their next overwrite.

**Fix.** A collector checks before it lists. Lists from a hold, or from an earlier release, are checked and rewritten first; see [deletion-rule.md](../deletion-rule.md). Reading the code
showed one more omission: a snapshot did not count for a content file in the queue of deleted inodes, whose undo row only the acknowledgement saves.

**Tests.** `TestRetentionStartsAtTheEndOfTheLastSnapshot`, `TestRetentionStartsAtAnOverwriteThatFollowsTheLastSnapshot`,
`TestSnapshotThatEndsBeforeTheAcknowledgementLeavesNoGarbage`, `TestSnapshotKeepsAContentFileInTheQueueOfDeletedInodes`.
