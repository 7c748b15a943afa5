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

The peak of 441 MiB exceeded the limit: a tenth of 400 MiB does not hold the requests of a burst, whose queues are bounded by counts and not by this limit.
The documentation therefore asks for a margin below 4 GiB. The margin was not measured at a realistic limit.
