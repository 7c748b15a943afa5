# How many partitions stay open

## Problem

New directories go to open partitions, and files follow their directory. With one open partition, all new work of a file
system lands on one leader. With very many, a small file system holds hundreds of nearly empty groups, and each path
crosses more partitions. A simulation made for the design, of 400 servers with the whole load on one file system, gave a
busiest server at 9.9 times the mean with 50 open partitions and 1.3 times with 400.

## Options

| Option | Problem |
|---|---|
| A fixed count | Too few for a busy file system, or too many for 39 idle ones. It remains as `--open-partitions`. |
| One per server | 40 file systems on 400 servers are 16,000 groups before they hold a file. |
| Follow the share of the load | Needs the loads, and must not flap. Chosen. |

The count is `min(servers, max(8, servers/8, 4 × share × servers))`. With 40 equally busy file systems on 400 servers that is
50 each; a file system with a quarter of the load has one per server. The factors 4 and 8 come from the design and have not
been tuned on a running cluster. The term `servers/8` was later limited to 64 ([creation-pacing.md](creation-pacing.md)), and new directories now count as load ([cold-start.md](cold-start.md)).

## What the formula needed

- **A floor under the share.** In an idle cluster, one `ls` is 100% of the load and would create a group on every server.
  The share is taken of at least 200 requests/s per server.
- **Rise at once, fall after 30 s.** Loads arrive with the heartbeats, so a rise is followed in two to three seconds;
  `TestOpenPartitionsFollowLoad` allows three. Surplus partitions are listed as sealed, and are reopened before any is created.
- **A grace period.** A partition without a leader leaves the servers' list at once, but counts toward the target for 5 s.
  Without that, every election and every failover of the managers creates partitions; removing it fails three tests. It
  also lets the choice of open partitions be soft state, so a change of load costs no commit.
- **Successors ahead of time.** At seven eighths of its threshold or range, a partition stops counting, and stays open
  until its successor serves.

## Levelling off under churn

A partition that shrinks to half of its threshold unseals and can be reopened. The test creates and deletes 200 directories
per round with a threshold of 40 and three open partitions, so nine groups are enough.

My first version chose among spare partitions by the spread of their leaders, and took the tail last only among equals. But
a tail that fills always gets a fresh successor, so each time the tail was chosen the count could rise. With 8 rounds that
looked like noise. With 30 it was a slow, steady climb.

| Rule | Groups at the end of each run |
|---|---|
| Tail last among equals, 30 rounds | 9, 10, 10, 10, 11, 12 |
| Tail only if no other partition is left, 20 rounds | 9 in all 12 runs |

So an empty tail is often listed as sealed: it is the reserve.

## The factor on the load's share: 2, not 4

On 400 real servers with 40 file systems whose ranks rotate, the partitions grew from 2,000 to 4,920 in 85 s, each with a thirtieth of its threshold. Each new group
costs clients a route update and connections, and smaller partitions batch less. The model of `TestPeakLoadIsSpreadAndFollowed`, with 2,000 initial partitions and a
rotation every 14 s for 84 s, reproduced that. Three runs each; the weighted load is the rate of the partition that a request meets, on average.

| Variant | New partitions | Weighted load, requests/s | Busiest server over the mean | In the first 20 s of one file system | Transfers |
|---|---|---|---|---|---|
| Factor 4 | 2,249 | 2,150 | 1.15 to 1.18 | 2.9 to 3.1 | 385 to 424 |
| **Factor 2** | 885 | 2,640 | 1.24 to 1.27 | 2.9 | 377 to 386 |
| Factor 1.5 | 567 | 2,920 | 1.27 to 1.34 | 2.9 to 3.0 | 451 to 516 |
| Factor 2, and `servers/16` when idle | 885 | 3,050 | 1.29 to 1.32 | 4.6 to 4.7 | 474 to 501 |
| Factor 2; leader counts may differ by 3, not 1 | 885 | 2,640 | 1.21 to 1.22 | 2.9 to 3.3 | 229 to 240 |
| The same, and a server is hot from 1.3 times the mean | 885 | 2,650 | 1.21 to 1.23 | 2.9 to 3.0 | 653 to 699 |

The wider tolerance for leader counts was not taken: it saves under two transfers per second among 400 servers, and would leave three servers with 4, 3 and 1 leaders.
