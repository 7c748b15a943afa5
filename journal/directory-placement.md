# Where a new directory goes

## Problem

Files stay with their directory, so directories are what spreads the load. The first design sent every directory to the less
loaded of two random open partitions. A path of depth 7 then crosses about five partitions, and fails when any of them is
down. A cold lookup takes as many requests, and most mkdirs are transactions.

The alternative keeps a new directory in its parent's partition while the parent has fewer than K subdirectories, the
partition is open, and its load is at most 1.25 times that of the busier of two random others plus 800 requests/s.

## Measurements

`rangefs bench` (frames) on a `rangefs dev` cluster. Afterwards `find` and `partition list` gave the partitions on the path
of each directory that holds files, in up to four file systems. "Survive" is the share of those paths that avoid one lost
partition, averaged over all partitions; the root's is on every path. The machine had a load average above 100, so the CPU
times are indicative only. Each cell lists three runs.

32 servers, one file system with 32 open partitions, 240 clients, 1,000 frames/s, 8 s:

| Placement | Partitions per path | Survive | Requests per frame | Busiest server over mean |
|---|---|---|---|---|
| Spread | 6.5, 6.7, 6.3 | 80, 79, 80% | 13.4, 13.6, 13.5 | 1.58, 1.73, 1.69 |
| K = 1 | 3.0, 3.4, 3.3 | 91, 90, 90% | 12.7, 13.1, 13.0 | 1.71, 1.96, 1.92 |
| K = 2 | 2.8, 2.7, 2.8 | 91, 92, 91% | 12.8, 13.0, 12.8 | 1.41, 1.82, 1.96 |
| K = 8 | 2.8, 2.5, 2.5 | 91, 92, 92% | 12.8, 12.9, 12.8 | 1.81, 1.72, 1.72 |

12 servers, 600 clients, 2,000 frames/s, 20 s; the last two rows have 120 clients, 1,500 frames/s and 80 s:

| File systems | Placement | Partitions per path | Survive | Requests per frame | Busiest over mean | Server CPU per frame, µs |
|---|---|---|---|---|---|---|
| 40 | Spread | 4.7, 4.7, 5.2 | 45, 45, 39% | 13.5, 13.8, 13.9 | 1.25, 1.20, 1.18 | 1,716, 1,143, 1,072 |
| | K = 2 | 2.0, 2.0, 2.0 | 77, 77, 77% | 12.8, 12.8, 12.9 | 1.35, 1.52, 1.37 | 1,520, 1,342, 1,127 |
| | K = 8, an earlier series | 1.8, 1.8, 1.6 | 80, 80, 81% | 12.8, 12.8, 14.1 | 1.36, 1.30, 1.50 | 1,320, 1,625, 1,050 |
| 1 | Spread | 5.6, 4.9, 4.7 | 53, 59, 61% | 13.1, 13.0, 13.5 | 1.15, 1.18, 1.25 | 1,594, 1,276, 952 |
| | K = 2 | 3.7, 3.7, 3.4 | 69, 69, 72% | 12.9, 12.9, 20.0 | 1.07, 1.16, 1.27 | 1,435, 1,697, 861 |
| 40, for 80 s | Spread | 4.8, 5.1, 5.1 | 47, 44, 45% | 13.2, 12.6, 12.7 | 1.22, 1.14, 1.13 | 883, 1,732, 1,448 |
| | K = 2 | 2.0, 2.2, 2.3 | 77, 76, 75% | 13.4, 12.5, 12.6 | 1.29, 1.29, 1.20 | 819, 1,748, 1,510 |

The runs with 14.1 and 20.0 requests per frame were starved of CPU, and fell behind the rate.

## Decision

**Keep, with K = 2.** The loss of one partition takes 23% of the paths in place of 55 to 61% with 40 file systems, and 9% in
place of 20% with 32 partitions. The first pair of runs suggested 15% less server CPU too. That was noise: with warm caches
the cost per frame is the same, and only cold paths take fewer requests.

The price is balance: with 40 small file systems, the busiest server is at 1.35 to 1.52 times the mean in place of 1.2. The gap
halves in the longer run, since every subdirectory after the second is spread, and a render's output directories soon are.

K = 8 was the first guess. It gains little more, and lets all eight active directories of a shot share one leader before any
load report shows it; at the studio's peak one directory can bring a whole server's share. That is reasoning: the runs above
were too light to show it. Balance with 400 servers is in [root-hot-spot.md](root-hot-spot.md), which also made the
loads that are compared those of the leaders.

`--spread-directories` restores the first design. The fault tests use it, because their small trees would otherwise need few
transactions; a quarter of the simulation's seeds use the default.
