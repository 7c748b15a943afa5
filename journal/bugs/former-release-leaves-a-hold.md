# `gc --release` of 65ef5a25 leaves the hold at cluster version 4

**Found by.** An independent tester, a model.

**Symptom.** The command succeeds, but the hold is still listed, and so stops deletions.

**Cause.** From cluster version 4 the [managers record each hold](holds-were-per-partition.md). The former release removes only the partitions' copies.

**Open.** A record without copies is also what a recovery of every partition leaves, and must then count. The same command of this release removes it.

**Test.** `TestKnownBugFormerReleaseLeavesAHold`.
