# A consistent cut of a live file system

## Problem

`fsck` and `dump` need the state of all partitions at one instant. Read one after another, partitions disagree: a file that is
renamed between two of them meanwhile appears twice or not at all. Mutations may pause for under a second.

## Options

Only the last was built, so the others have no measurements.

| Option | Verdict |
|---|---|
| Versions with hybrid clocks, and reads at a timestamp | No pause, but every mutation and every inode pays for a rare operation, and wall clocks may jump here. |
| Markers between partitions (Chandy-Lamport) | Clients carry causality too: one creates in partition A, then in B. A marker protocol among servers does not see that. |
| A gate in each leader's memory: stop proposing, drain, snapshot, reopen | No log entry, but nothing proves that the gate held. A straggler that passed it can still commit, and a new leader has no gate. Either voids the cut silently. |
| **A replicated freeze with a timeout** | Chosen. |

## The protocol

1. A read of every partition finds the leaders and opens the connections, so that nothing is frozen while one is down.
2. Each partition commits a freeze. Every replica takes a copy-on-write snapshot at that entry, in constant time for the
   tables. Later commands are answered as locked, and wait.
3. The route is fetched again, and partitions that joined are frozen too: they may already hold inodes of frozen directories.
4. Each partition commits the end of its freeze, which succeeds only if the same freeze is still in force. A freeze ends by itself at
   the first entry whose time is 900 ms away, so a killed command blocks nothing for longer, and a clock jump can only end it early.

If every end succeeds, each snapshot was current from its freeze to its end, and all those intervals contain the time between steps
3 and 4. The proof is in the logs, so a failover does not affect it. An intent in a snapshot takes effect if and only if its
coordinator's snapshot has the decision with that intent's index; a decision is kept until all its intents are resolved.

Snapshots on every replica cost nothing extra to take. They let `fsck` compare replicas at one index, and let a dump continue when a
server fails.

## The pause

`rangefs dump --json` reports the time from the first freeze to the last end, an upper bound for every partition. Five servers on one
machine whose 16 cores were saturated by other work, so the figures are indicative only.

| Partitions | Load average | Pause, ms |
|---|---|---|
| 5, under `bench --rate 1000` | about 75 | 8.3 to 17.5 in 10 dumps, median 9.5. The longest call of that `bench` took 23 ms, and none failed. |
| 192, idle | 98 to 127 | 39, 41, 52, 61, 63, 115 |
| 192, idle | 157 to 179 | 354, 813, 853 |

The last row is the design's weak point: the pause is that of the slowest partition, twice. On a cluster that cannot commit two
rounds everywhere in 900 ms, the cut fails after five attempts, each of which held mutations back. Thousands of partitions per file
system were not measured.

## Checks

Eight workers rename one entry each between partitions while dumps are taken. Every restored tree must have each entry exactly once
and pass `fsck`. With committed intents ignored, as a planted bug, the test fails.
