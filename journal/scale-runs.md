# What scale exposed

The figures are in docs/performance.md. This entry lists each bottleneck, what was done about it, and what remains. The two
that changed a protocol have their own entries: [sessions](sessions-in-a-large-cluster.md) and
[handshake storms](handshake-storms.md).

## Expected, and not found

I expected the manager to be the first limit. With 400 servers and 60,324 partitions it idled at 0.15 cores for all three
managers, and a failover took 2.1 s. Idle servers used no more CPU with 60,324 partitions than with 2,000 (5.7 and 6.4 cores for
400, on a loaded machine). Nothing was changed.

## Whole routes at the start of a job

Each client fetches the whole route of each file system, and the leader sorted it and added leader hints under its mutex every
time. It now keeps the encoded first page until the version or a leader changes. Manager CPU for 1,000 new clients that open a
file system of 1,500 partitions, three runs each, side by side on a loaded machine:

| Before | After |
|---|---|
| 2,410, 2,350, 2,390 ms | 1,040, 1,170, 1,050 ms |

Partial routes would also bound a client's memory, but would put a fetch on the data path. Not tried. What remains is two calls
per client and file system: 3,000 clients with 40 file systems took about 20 s on a manager with 2 cores, and about 10 s with 8.

## The network of the test machines

Their traffic passes through one user-space thread per machine, which saturated near 200,000 TCP segments per second. The first
rehearsal (40 servers, 6 client machines) completed 10,661 of 15,000 frames/s. The large cluster therefore had many small client
machines. With 39 servers and 300 clients, 14,625 frames/s:

| Setting | Write p99 | Read p99 | Server CPU per frame |
|---|---|---|---|
| BBR, one Go processor per server, a cluster that had just been overloaded | 3,015 ms | 258 ms | 1,055 µs |
| CUBIC, two processors, a fresh cluster | 84 ms | 42 ms | 1,177 µs |

The changes were not separated, so neither is shown to be the cause.

## Followed up on one machine

- [overload-amplification.md](overload-amplification.md): starved servers saw 25 to 44 requests per frame instead of 13.
- [root-hot-spot.md](root-hot-spot.md): the busiest server had 2.14 times the mean, and 4.6 under overload.
- [creation-pacing.md](creation-pacing.md): 10,196 new partitions disrupted 2,000 servers for 70 s.

## The network's share of the latency

In virtual time with a constant round trip, computing and syncs take no time, so a latency is a count of sequential round trips.
These are from 40 servers at the studio's load per server and per client, over 60 s, after the changes above:

| Call | p50 | p99 | The round trips |
|---|---|---|---|
| stat, list | 1.0 | 1.0 | The request. The leader has a lease, also in a quiesced group. |
| create | 2.2 | 3.4 | The request and the commit. A client's first frame in a directory adds a lookup, and a read of the index if it has not used the partition for 20 s. |
| set size, rename, unlink | 2.1 to 2.2 | 2.6 to 2.7 | The request and the commit. |
| mkdir | 4.4 | 6.3 | The request, the prepare and its commit, and the commit of the decision. |
| rmdir | 6.5 | 7.0 | |
| Directory rename | 8.2 | 13.4 | |

A new connection adds two round trips, and three with TLS. Short runs on 400 servers mostly meet new peers, and had a p99 of 6 for
create and a p50 of 6 for mkdir, with the same medians for the other calls of a frame.

On separate machines the medians were 9.7 ms for stat, 25.6 for create and 55 for mkdir. With the stat as the unit, that is 2.6 and
5.7, against 2.2 and 4.4 here; syncs are in the difference. The p99 of stat was 46 ms there and is one round trip here, so that
tail is in the single exchange: the network or the machines' scheduling, not extra round trips.

| Extra round trip | Outcome |
|---|---|
| Renewal of an expired timer | Removed for timers in use. The p99 did not change; few calls met it. |
| The wait behind three uncommitted entries | A bound of 16 cut the p99 of a rename from 2.7 to 2.0, and doubled the writes between servers (2.7 to 5.5 per frame). Kept at 3. |
| The read of the index | 0.04 per frame on 400 servers. Kept: without it a failover turns some results into unknown outcomes ([fault-runner.md](fault-runner.md#an-unknown-outcome-after-a-short-fault)). |
| The hello of a new connection | Could carry the first request. Not built, since connections last. |

## Idle servers

With 400 servers, each sends 167 writes per second to its peers and one heartbeat to the managers, at 2,000 partitions and at
60,000. None carries a Raft message. They are the heartbeats to about 17 peers, every 100 ms.

Forty real servers used 17 ms of CPU per second each, on a loaded machine. By the profile, 34% is the Go scheduler going to sleep
and waking, 24% the sends, 20% the receives, 11% the runtime's monitor thread and 8% the check of the memory limit. I found nothing
cheap. A longer interval delays failover and shortens leases. Ticks aligned across servers would share wake-ups, but would make every
lease as short as the worst phase does today, and put the whole cluster's heartbeats into one burst. Neither was tried.

## A p99 of 19 s while a file system grew

The run to 100 million files fell behind in its first 170 s. Its report shows starvation by other programs, not a stall. In the worst
windows the servers got 2.5 to 2.7 cores, against 5.4 when they caught up, at about the same 39 to 55 µs per create. No second
completed fewer than 35,000 creates, and the deficit, about 1.5 million, accounts for the 19 s. The mkdirs, which were not timed
from the schedule, never took more than 0.2 s.

`probe grow` now fills a file system with batches and times single calls beside them. On a machine with a load average above 100,
10 million files took 170 s, and the longest call 0.29 s.

## Ten times the partitions

The first measurement lacked the failover and the first create at 2,000 partitions, so it did not show how they grow. A later build, with
400 processes on 12 loaded cores, went from 2,000 partitions to 20,000 (`test/scale/reports/first-release/idle-400-servers.jsonl`). Idle CPU stayed at 13 to
14 ms/s per server, and a route grew tenfold. A failover of the managers took 0.58 and 1.48 s, and a new process's first create 16 to 29 and 20
to 45 ms. The load average was 34 and 130, so the times are indicative.

## Repair of large replicas

Every earlier repair had moved small replicas. One file system with 16.1 million inodes in 24 partitions, on eight servers of one
loaded machine with their data in memory, lost three servers in turn. Their 9, 10 and 12 replicas, about 6.0, 6.7 and 8.1 million inodes
at the mean size, were rebuilt 0.7, 0.9 and 1.0 s after `--repair-delay` ended. That is about 8 million inodes per second, with no
real network or disk. `fsck` was clean.

## The whole sequence on 100 small machines

The run on 1,000 machines lacked a loss under load and `fsck`, and there was no machine time to repeat it. `test/scale/machine.sh` ran
the whole sequence once on commit 30b7914, with 400 servers on 100 one-core machines, in 11.7 core-hours. I had allowed for two
minutes of start-up and for retries that were not needed, so about 150 machines would have fitted.

| Step | 1,000 machines, earlier build | 100 machines |
|---|---|---|
| 40 new file systems | 10,196 partitions in 70 s; the managers changed leader, and up to 417 servers counted as down | 2,000 in about 7 s; no change of leader, no server down |
| Growth storm | 416 partitions; 12.4 s | 1,166; 6.1 s |
| Loss of 5% | After the load | Under load, with no error; 689 partitions repaired in 6 s |
| `fsck` | Not run | Clean |

The first row does not prove the pacing at 1,000 machines: this network delays the first packet to a peer only above 256 machines.

Three results were bad, and no run isolated their causes.

- **The load began with a backlog of 15.6 s**, which cleared at second 30, so the storm ran inside it. The calls that are timed from their
  schedule (creates) took 15.6 s, and the others up to 7.6 s. The 256 clients could open 102,400 connections, about 75 s of CPU on their
  16 cores, and four servers shared each core. Shed handshakes were logged 21 times, but 17 of those during the prefill. A rehearsal with 20 servers on one machine had no
  call above 0.3 s, and had made me expect the warm-up of 12 s to be enough.
- **Latency stayed high afterwards**: a write p99 of 250 to 620 ms, and a median stat of 15 ms against a round trip of 2.5 ms. The daemons used
  22 of their 106 cores. The slowest of 20 TCP handshakes, which no rangefs code answers, was typically 24 ms, against 3 to 11 ms before the load.
- **The loss cannot be told from that tail.** Its window had a longest call of 2.2 s, over the limit of 1.5 s, but the later windows
  had 1.0 to 3.1 s with no fault. The write p99 of its first second was 1.0 s.

`fsck` took 29 s for 1.8 million inodes in 40 file systems, though it had checked 35 million of one file system in 12 s on larger machines. Small partitions, 345 inodes each here,
are the likely reason. The busiest server had 2.45 times the mean, with fewer than two active directories per server.

## Open

- **A returning zone stalls calls longer than its loss**: 6.6 s against 2.4 s. Candidates are TCP's retransmission backoff,
  243,000 new TLS connections, and leaders that move back while the replicas catch up. Isolated later, in
  [returning-servers.md](returning-servers.md).
- **A loss under load, and `fsck`, on 1,000 machines.** Both have run on 100 only.
- **The backlog at the start of a job, and the tail latency on one-core machines**, above.
