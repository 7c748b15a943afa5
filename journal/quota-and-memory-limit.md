# Inode quota and memory limit

## Problem

Both refuse a create because of something outside its partition: the sum of all partitions, or a replica's memory. A leader cannot just
answer with the errno. An earlier attempt of the same request may have applied, or may still, and then the refusal would be a wrong answer.

So the leader attaches what it knows to the command. Every replica decides at apply time, after the session check, and the errno is a stored
result. It costs no extra entry, and an idle partition stays idle.

## Quota

| Option | Verdict |
|---|---|
| The managers set a flag at the quota | Not built. The overshoot is the rate times the delay however small the quota, and has no bound while the managers are down. |
| Budgets whose sum is the quota | Not built. Exact, but a partition that has used its budget must wait for the managers or refuse although there is room. |
| **Every partition may use all that remains** | Chosen. It never refuses early except just after deletions elsewhere, is exact in one partition, and is bounded without managers. |

The remainder comes with the reply to a heartbeat, and is added to the count that this heartbeat reported. Adding it to the current count would
forget the creates in between, again at each reply. A partition that has used 1/64 of the remainder asks for an early heartbeat, at most one per 100 ms.

In the simulated cluster, with 16 directories, five servers and 800 creates/s, a quota of 4,000 was exceeded by 68 files, and by 66 directories:
about 85 ms of creates.

## Memory

Followers state their condition in the heartbeats between servers, not through the managers, so it arrives within 200 ms and without them. The managers
only steer placement. A full server still counts toward the replication factor; marking it inactive would have lowered that factor in a small cluster.

A test found that a hard link to an inode in another partition passed the check, because the plan hands it to a transaction first. Links are now refused
before they are planned.

The first version compared the resident size alone. On real processes, three servers with `--memory-limit 400MiB` filled by `bench`, one run each on a
loaded machine:

| | Inodes at the first `ENOSPC` | Highest peak RSS | 4 s after deleting the file system |
|---|---|---|---|
| Resident size alone | 1,115,697 | 390 MiB | degraded |
| With a soft limit for the Go runtime | 2,184,789 | 441 MiB | healthy |

With a limit of 200 MiB the first version refused at 163,236 inodes. Most of the resident size was garbage of a burst, which an idle process does not
collect. The server now gives the Go runtime what the trees leave of 75% of the limit, but at least 1.25 times the live heap.

## Bursts

The peak of 441 MiB exceeded the limit. `TestBurstStaysWithinTheMemoryLimit` reproduces that: 64 clients fill four servers with 128 concurrent
symbolic links of 4 KB each, or with 8 extended attributes of 64 KiB. It reads each server's `VmHWM`. All runs were on a machine with a load average
of 60 to 130. Each row includes the changes above it.

| Version | Limit, MiB | Highest peak of each run, MiB |
|---|---|---|
| Resident size and the soft limit | 128; 256 | 163; 261, 284 |
| Bounds in proportion to the limit, and a budget for growth | 128; 256; 400 | 124; 278; 394 |
| Snapshots must fit, and a reserve of 64 MiB | 256; 400 | 175, 180, 193; 343, 322, 336 |

The first guess was that the queues alone were too large: 32 MiB of large requests are copied several times on their way to three disks. Nor did
anything bound the growth during the 300 ms in which a follower's state reaches its leaders. So a server now admits 1/256 of its limit between two
checks. The check itself renews the budget, which therefore also stops a server whose checks are late. With 24 GiB that is 480 MiB/s for pipelines.

The first runs passed, and the guess looked complete. At 256 MiB, 3 of the next 24 servers exceeded the limit. A trace of the trees and the heap at each
check showed two more causes:

- A replica arrived by snapshot, 20 MiB at once, on a server that had been below 80% when the move was planned. A learner now refuses a snapshot
  that does not fit, and the managers cancel a move to an exhausted server. A voter is exempt, because its group may need it for a majority.
- The heap of a server that was starved of CPU rose from 30 to 74 MiB. A profile near the limit showed requests, WAL buffers, log entries and stored results, none over
  a sixth. Their bounds are per group, so the sum does not shrink with the limit. The reserve covers it.

The last two changes were not measured separately. The reserve costs 64 MiB per server: a quarter of the capacity at 256 MiB, 0.3% at 24 GiB.

| Not built | Reason |
|---|---|
| Followers grant credits in their heartbeats | It would be exact for a server that follows many busy leaders, but needs a new field and a bucket for each peer on the path of every mutation. |
| A follower near its limit stops applying | It could then not apply the deletions that free its memory. |

## Quota and fair sharing on real processes

Five servers, 16 writers, the same loaded machine:

| Open partitions | Quota | Creates/s | Inodes over the quota | Last create after the quota was reached |
|---|---|---|---|---|
| 1 | 100,000 | 31,000 | 0 | |
| 8 | 20,000 | 2,900 | 264, 315 | 104, 116 ms |
| 8 | 300,000 | 61,000 to 68,000 | 6,449, 8,477 | 137, 223 ms |
| 8 | 1,000 | 47,000 | 5,510 | 107 ms |

One client alternated a create and a stat in the only partition of a file system, while another process sent all that it could to the same directory.
Three servers with two threads each, two runs. The first client had no error and no retry.

| The other process | Median create, ms | Median stat, ms | Longest call, ms |
|---|---|---|---|
| None | 1.4, 1.1 | 0.22, 0.18 | 22, 11 |
| 64 batches of 512 creates | 19, 16 | 1.2, 1.6 | 95, 64 |
| 64 batches of 512 stats | 1.6, 2.2 | 0.18, 0.24 | 31, 54 |
| 1,024 concurrent listings | 2.3, 2.4 | 0.26, 0.31 | 103, 50 |

Its creates wait in the partition's queue behind the other's, which the session window bounds at 4,096.
