# File systems do not share Raft groups

## Problem

Forty file systems with 50 open partitions each are 2,000 groups before they hold a file. One group could instead hold
ranges of several file systems, as a copyset does in CurveFS. CubeFS has one group per partition.

## Options

| | Shared groups | One partition per group |
|---|---|---|
| Group count | Fixed by the servers | Grows with the data |
| A burst in one file system | Delays the others in the same log | Stays in its own logs |
| Loss of a majority | Stops a part of every file system in the group | Stops a part of one |
| Deleting a file system | Deletes its keys through the log | Deletes replicas |
| Moving load | Needs a second mechanism that moves a range between groups | A leader transfer or a replica move |

Shared groups were not built. Their gain is fewer logs, heartbeats and connections, and the server gets that gain
anyway: all its groups share one WAL, liveness is per pair of servers, and idle groups do not tick.

## What the group count costs the manager

That leaves the manager, which tracks every group. `BenchmarkController` runs its leader's logic against model servers,
without Raft, encoding or a network. One run each, on a heavily loaded machine, so the times are only indicative. The heap
includes the model servers.

| Servers | Partitions | CPU per idle second | CPU for a failover | Heap | Checkpoint |
|---|---|---|---|---|---|
| 400 | 6,000 | 4.9 ms | 55 ms | 16 MiB | 0.7 MiB |
| 400 | 60,000 | 7.9 ms | 635 ms | 119 MiB | 6.8 MiB |
| 2,000 | 60,000 | 24 ms | 655 ms | 137 MiB | 7.1 MiB |

Idle work follows the servers, not the partitions: reports are incremental, and the reconciler examines only what changed
plus a sweep of 100 partitions per tick. A failover is linear, because every replica is reported once. Growing to 60,000
partitions took 13 to 15 s of CPU on 400 servers and 35 s on 2,000, since each placement scans the servers.

## Decision

One partition is one group of one file system. At ten times the studio's size the manager's idle logic takes about 1% of a core.
