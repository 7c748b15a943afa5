# A read-only mount's locks outlive its crash during an outage of the root's partition

**Found by.** A developer, a model, listed it without a test. Another wrote the test.

**Symptom.** With S3, the mount takes a shared lock while the root's partition has no majority, and crashes. After that partition's return and the machine's next mount, an exclusive lock still gives `EAGAIN`.

**Cause.** The next mount finds the locks by a registration in the root's partition, or [in the bucket](lock-needs-root-partition.md). The read-only mount could write neither.

**Open.** That entry has the rejected designs. `rangefs lock release` releases the locks.

**Test.** `TestKnownBugReadOnlyMountLeavesItsLocksAfterAnOutage`, with a store that refuses new objects.
