# A distant writer starves below cluster version 4

**Found by.** An independent tester, a model.

**Symptom.** If another client commits to a file before each request of a writer, that writer's commit waits until those end, even for another range. At cluster version 4 the same test does not show it.

**Cause.** The servers of 65ef5a25 know only the strict condition on the version, and have [no tolerance and no turns](../conditional-commits.md).

**Open.** A commit without the condition could [follow a retry's truncation](append-loses-its-condition.md). The upgrade of the servers ends it.

**Test.** `TestKnownBugDistantWriterStarvesAtClusterVersion3`.
