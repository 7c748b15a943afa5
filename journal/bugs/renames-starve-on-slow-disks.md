
## Fix

Attempts ended at fixed times that were below one sync, and so did claims and the waits in queues. See [the design](../transaction-progress.md).
The test is `TestDumpWithUnevenCommitsIsOneCut` again, with its former workload and assertions.

That alone still failed 2 runs of 100. Traces showed two more causes:

- A freeze refused a prepare or a decision, and the transaction aborted. It now repeats that step after the freeze, and a prepare also outlasts an election.
  I expected this to end the failures, and it did not: 1 run of 36 still failed.
- The managers moved the leaders off the slow disks also where another of the three voters was as slow. That gained nothing, and each election stopped its partition for
  5 to 8 s. They now move a leader only to a majority of fast disks (`TestSlowDiskKeepsTheLeadersOfASlowMajority`).

102 of 102 runs then passed. Renames above 15 s fell from 3.9 to 0.5 per run, and the longest took under 24 s. The rest is the time for which the dumps freeze the slow partitions.
