
## Fix

Attempts ended at fixed times that were below one sync, and so did claims and the waits in queues. See [the design](../transaction-progress.md).
The test is `TestDumpWithUnevenCommitsIsOneCut` again, with its former workload and assertions.
