# A sweep never freed the objects of partitions that a dump lacked

An independent tester found it. About 1,250 of 1,600 objects remained after a load, and `gc` counted none.

**Cause.** The tail answers only for the numbers below its allocation limit.

**Fix.** An object whose inode number is past every limit that the managers have granted is unreferenced. If the number is issued during the retention, its new partition is asked.
A first version asked the tail by bisection, and timed out with real processes: each refusal waits up to 3 s for the managers' confirmation.

**Tests.** `TestSweepFreesTheObjectsOfPartitionsThatALoadLacks`.
