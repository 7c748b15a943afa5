# An invisible write reads every source of a compaction

**Found by** an independent tester of [our fix for filled holes](filled-hole-interrupts-invisible-write.md), which caused it.

**Symptom.** After another mount's 2,000 small appends, an invisible caller's write at the former end took 4.7 s on S3, instead of 0.03 s.

**Cause.** `requireHole` needs to know only whether the range has one written byte, but traced every compaction to all of its sources, with one read for each.

**Fix.** It stops at the first.

**Test.** `TestRefusedWriteAtTheEndReadsFewSourcesOfACompaction`.
