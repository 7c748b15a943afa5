# Where the time goes between machines

## Questions

One machine cannot answer these. Its loopback has no cost per packet outside the sender, its round trip is 30 µs, and 32 cores hold
about 16 servers at the studio's load.

1. On 40 two-core servers at 15,000 frames/s, and then up to saturation: how far are latency and throughput from a program that
   sends only the messages and does only the syncs? What does the confirmation of each read by a follower cost on a network?
2. On 400 servers with 3,000 TLS clients at 150,000 frames/s, on 40 file systems and on one: does the present design carry the
   peak, where does the time go, and which costs appear only with many servers?
3. After the changes that follow from 1 and 2: the same for ten minutes, the stalls under faults, and the rate at which it ends.

The run for question 2 has two servers on each of 200 four-core machines. The machines' traffic passes through one user-space thread
each, which was 35% busy with one server, so three servers would saturate it.

## Method

`test/scale/machine.sh` runs the load, and `test/scale/table` prints the tables from what each machine recorded. Every run has mutual TLS,
three replicas, fsync, CUBIC and default settings, checks every answer, and ends with `fsck`. Each configuration ran once.

The machines are virtual, with AMD EPYC cores, on hosts that others share. Their packets pass through a tunnel that uses their own CPUs.

**The limit** is measured, not computed. The job is an open loop, so its duration is fixed, and the least time applies to each call. The
*floor* is a separate program that sends the job's messages at its rate and does its syncs, with no TLS, Raft or lookups, on the same
machines right after the run. A write is a request, two appends and three syncs. A read is one exchange (*unconfirmed*, as with the first
release's leases), or also one exchange with a follower (*confirmed*, as today). It sends each message by itself. By count, a read needs
one or two round trips, and a write two and a sync.

## First table: 400 servers at the peak

Commit de4883a; 3,000 clients on 96 four-core machines offered 150,000 frames/s. No error, no wrong answer; `fsck` found no problem
in 11.2 million inodes and 4,920 partitions.

| | 40 file systems, 50 s | One, 20 s | Floor, unconfirmed reads, 6 s | By count, on an idle network (3 ms; sync 0.7 ms) |
|---|---|---|---|---|
| Frames/s | 146,865 | 145,201 | 140,600 offered, and 2 s to drain | |
| Stat p50; p99 (ms) | 19.5; 254 | 18.9; 205 | 11.6; 286 | 3 unconfirmed, 6 confirmed |
| Set size p50; p99 | 26.6; 336 | 25.6; 229 | 20.3; 572 for all writes | 6.7 |
| Create, from its schedule, p50; p99 | 36.9; 21,496 | 30.7; 5,898 | | 6.7 |
| mkdir p50; p99 | 70; 754 | 64; 459 | | |
| Round trip under the load, client to server, p50; p99 | 7.7; 135 | 10.9; 141 | 11.7; 597 | |
| Server; client CPU per frame (µs) | 1,219; 780 | 1,122; 786 | | |
| Packets per frame from servers; from clients | 22.7; 15.8 | 19.4; 16.5 | | 12.5; 12.5 without replication |
| Busiest server over the mean | 1.24 | 1.54 | | |

The floor's figures lack the slowest 18 of its 288 client processes, which had not finished 3 s after its end.

| Phase, on 40 file systems | Half of the machines finished (s) | 90% | All |
|---|---|---|---|
| Start of the servers | 1.46 | 2.01 | 2.40 |
| 40 new file systems with 2,000 partitions | | | 7.2 |
| Clients connect and open 40 file systems | 17.3 | 17.9 | 18.7 |
| Prefill | 0.29 | 0.60 | 1.60 |
| The 50 s of load, until the last task ended | 51.0 | 52.4 | 53.2 |
| Verification | 0.41 | 0.70 | 1.17 |
| `fsck`, eight file systems at a time | | | 21 |

| Share of a server machine's four CPUs, mean | |
|---|---|
| rangefs, in user space and in system calls | 22% |
| The tunnel; kernel threads | 13%; 23% |
| Stolen by the host | 17% (up to 64%) |
| Idle, with a sync in progress; otherwise | 6%; 25% |

These add up to 106% because the scheduler and the timer tick count stolen time differently. Of rangefs's CPU, 13% is socket writes, 9% TLS
records, 5% TLS handshakes, 8% apply, 7% WAL writes and 6% reads of the tables. Its threads waited for a CPU 1.9 times as long as they ran.
A server's WAL was in a sync 63% of the time.

| Where a call waits, mean (ms) | Stat | Create |
|---|---|---|
| Computing in the server, estimated from the profile | about 0.05 | about 0.2, on three replicas |
| In the server, for a follower's confirmation or for the commit | 12.2 | 23.2, of which a sync is 1.7 |
| Outside the server | One round trip: 7.7 at the median, 37 at 90% | The same. For 13%, a confirmed read of the index first; for 5% of the frames, a new TLS connection. |

**The machines mostly wait**, for the network and for a CPU, and both waits grow with the number of packets and wake-ups.

**The last were last because their machines were slower**, not because they had more work. Every server had the same load:

| Stolen CPU time | Servers | Mean stat in the server, median of them (ms) | Mean sync (ms) |
|---|---|---|---|
| Under 10% | 162 | 6.3 | 1.1 |
| 10 to 25% | 154 | 8.8 | 1.9 |
| 25 to 45% | 62 | 17.1 | 3.6 |
| Over 45% | 22 | 52.4 | 13.3 |

The p99 of a create is a backlog in the load generators. A generator keeps at most 1,024 tasks in progress, which at 1,560 frames/s
allows 0.65 s for the 12 calls of a task. The median generator had a write p99 of 573 ms and a read p99 of 221; 28 of 96 had a write p99
above 1 s, and the worst, with 65% stolen, 35 s.

### Hard cases

| Found | Measurement |
|---|---|
| Slow machines keep their share of the leaders. | The table above. |
| The start of a job waits for the managers' leader. | 240,000 requests, two per client and file system, at 28,000/s with its tunnel 74% busy; the followers idled. With two cores, 26 to 30 s. |
| Rotating load adds partitions that stay nearly empty. | 2,000 became 4,920 in 85 s, with 1,650 inodes each. Against one file system, a frame took 1.24 entries instead of 0.68, and 5.1 Raft messages instead of 2.7. |
| New groups campaign repeatedly. | 1.6 campaigns per election. |
| Clients ask former leaders. | 5,000 refusals per second throughout, and 170,000 in the first 4 s. That fits the 15% of the groups whose leader moved after their route entry was published: each client pays one refusal for each. |
| Connections never stop being opened. | 8,000 TLS handshakes per second after 50 s, on the way to 1.2 million. |
| A client's first write to a partition reads its index first. | 0.126 per frame, 43 ms each in the server; the median create took 10 ms longer than a set size. |
| Servers suspect live peers. | 69 "peer is down" in four minutes without a fault. |

## 40 two-core servers

Commit bf6388a; 300 clients on 14 four-core machines. The idle round trip was 3.5 ms at the median and 15 ms at 99%.

| Offered frames/s | | Read p50; p99 (ms) | Write p50; p99 | Round trip p50; p99 |
|---|---|---|---|---|
| 4,000 | rangefs | 8.1; 53 | 10.8; 94 (create) | 3.5; 30 |
| | Floor, unconfirmed | 3.2; 34 | 7.2; 46 | 3.2; 33 |
| | Floor, confirmed | 7.2; 48 | 7.5; 53 | 3.4; 46 |
| 15,000 | rangefs, 40 file systems | 21.5; 197 | 30.7; 1,409 (create) | 7.6; 103 |
| | rangefs, one | 15.4; 106 | 22.0; 385 (create) | 6.3; 72 |
| | Floor, unconfirmed | 7.2; 194 | 15.0; 230 | 7.3; 188 |
| | Floor, confirmed | 26.4; 202 | 25.3; 240 | 10.7; 186 |
| | Floor, the client probes a follower in parallel | 19.5; 262 | 24.2; 299 | 13.4; 247 |
| 25,000 | rangefs completed 23,833, at 828 µs each | 30.7; 147 | 67.6; 3,539 (create) | 8.3; 82 |
| 30,000 | Floor, unconfirmed, completed 25,494 | 23.2; 441 | 46.3; 710 | 22.8; 575 |

rangefs is at the floor of its own messages: it beats the confirmed floor at 15,000 because it batches confirmations. The confirmation doubles
the median read at a low rate and triples it at the studio's. The floor misses the latency limits at every rate. At 25,000 frames/s rangefs used
half a core per server, and the machines were 17% idle.

Two runs failed. With 3,000 clients the setup ended up to 8 s after the common start time, which failed ten shards; a late shard now
shortens its warm-up instead. The floor with the client's probe at 4,000 frames/s lost most of its processes for an unknown reason.

## An index read without confirmation: not built

A client's first write to a partition reads the index first ([sessions](sessions-in-a-large-cluster.md)), which makes about 4% of the creates
take four round trips, and so sets the p99 of writes on a quiet network. Any applied index is safe for a session, so the leader could skip the
confirmation and save one. But a leader that resumes after a pause of over a minute would hand out an index below the watermark, and a write
that it then proposes would end with an unknown outcome, where today the read fails over. The saving therefore needs a flag in the protocol and
a test of the leader's recent contact with a quorum. On these machines it is far below the noise.

## 40 servers with the new commit path

Question: what do the new commit path, spare followers, larger batches, the client's probe and stricter limits for slow servers each gain on a
network whose cost is per packet? One machine cannot say, since it has no such cost and no slow machines.

The same layout as above on other machines, at 15,000 frames/s on 40 file systems for 16 s, in this order. The new build is 1fb31f8 with
temporary switches. No run had an error or a wrong answer, and each cluster's `fsck` was clean. The slowest machines changed from minute to
minute, so latencies differ by 15% between equal runs; the counts are steadier. The p99 is that of the median client machine.

| Build | Stat p50; read p99 (ms) | Set size p50; write p99 | Server µs per frame | Packets per frame, servers; clients | Confirmations; Raft messages; syncs per frame |
|---|---|---|---|---|---|
| New | 12.3; 53 | 18.4; 80 | 1,201 | 24.1; 14.8 | 5.5; 4.2; 1.08 |
| New, the client probes a follower | 16.1; 63 | 26.6; 123 | 1,172 | 25.9; 25.8 | 1.0; 3.6; 1.03 |
| Floor, unconfirmed (p99 of all clients) | 6.0; 156 | 12.1; 194 | | | |
| de4883a, before the commit path | 13.8; 74 | 18.4; 117 | 1,134 | 24.5; 15.2 | 11.0; 6.4; 1.06 |
| New, a server is slow from 4 ms per sync and 3 times the median (30 s) | 13.6; 54 | 21.0; 74 | 1,207 | 23.3; 14.6 | 4.8; 4.0; 0.98 |
| New, appends to both followers at once | 16.4; 109 | 22.0; 152 | 1,193 | 23.0; 14.6 | 4.9; 5.4; 0.97 |
| New, polls of up to 1.5 ms | 14.6; 68 | 24.6; 88 | 1,117 | 21.2; 14.6 | 4.7; 3.5; 0.50 |
| New, fewer wake-ups of helper threads | 14.3; 88 | 20.5; 113 | 1,160 | 21.3; 14.5 | 4.8; 3.8; 0.95 |
| New, again | 14.1; 115 | 22.5; 139 | 1,196 | 22.2; 14.5 | 5.3; 3.5; 0.92 |
| New, 4,000 frames/s | 5.5; 32 | 6.7; 43 | 3,495 | 43.2; 15.3 | 9.1; 9.3; 4.77 |
| The same, the client probes | 4.4; 23 | 7.4; 41 | 2,888 | 36.2; 27.3 | 1.0; 8.0; 4.03 |

- **The new commit path gains nothing measurable here.** It halves the confirmations and removes a third of the Raft messages, but those already
  shared packets: a server sends 12.7 replies and about 10 packets to its peers per frame, before and after. Its waits for a CPU had made the batches.
- The client's probe saves a fifth of a read at a low rate, and loses a third at the studio's, because clients send 75% more packets.
- Spare followers, longer polls and fewer wake-ups differ by no more than two equal runs do. Longer polls halve the syncs and save 7% of the CPU.
- The stricter limits named 7 of the 40 servers within 40 s, and doubled the elections. That run had the lowest tail of the later runs, at the same median; one run does not prove it.
- 3,000 clients opened 40 file systems in 13 s instead of 26 to 30, now that an open is one request to any manager.
- Two threads instead of four in each client process saved 10% of its CPU, and changed no latency.

Faults at 10,000 frames/s, from `probe stalls`: after a kill no call took 0.2 s. A disk with 20 operations per second stalled writes for at most
1.0 s and reads not at all, and its server had lost its leaders after 3 s. A zone cut stalled its partitions for 0.8 to 0.9 s, one for 2.1 s, and the benchmark's
longest call took 2.9 s. The write p99 stayed near 300 ms throughout the cut, which fits each client waiting 250 ms once for each partition whose leader it
believes to be there. The return stalled no probe for 0.2 s. After 173 partitions crossed their thresholds, the last successor served after 0.5 s.

## Second table: 400 servers for ten minutes

Question 3, on the layout of the first table. Starting 300 machines costs as much as three minutes of the run, so the faults are in the last third
of the ten minutes instead of a run of their own. Of 100 client machines, the four with the most stolen time in the first run generate no load.

Commit 6b961d8. **The run failed: 9,561 calls, nearly all of them listings, timed out**, 7,160 of them before the first fault. The cause was the new
[scheduler](bugs/window-starves-listings.md). No answer was wrong, and `fsck` found no problem in 99 million inodes and 4,831 partitions.

| | 40 file systems, 10 min | One, 25 s | One, 300,000 offered, 15 s | Floor of the first table | By count |
|---|---|---|---|---|---|
| Frames/s | 142,520; 147,222 before the churn and the faults | 125,021 | 166,171 | | |
| Errors | 9,561 | 0 | 1 | | |
| Stat p50; p99 (ms) | 20.0; 295 | 25.1; 492 | 26.6; 319 | 11.6; 286 | 3 or 6 |
| Set size p50; p99 | 27.1; 270 | 33.8; 500 | 34.8; 328 | 20.3; 572 | 6.7 |
| Create, from its schedule, p50; p99 | 188; 151,000 | 2,687; 14,680 | 3,998; 11,010 | | 6.7 |
| Round trip under the load, p50; p99 | 7.4; 98 | 11.9; 176 | 11.1; 98 | 11.7; 597 | |
| Server; client CPU per frame (µs) | 1,323; 834 | 1,318; 927 | 1,164; 809 | | |
| Packets per frame from servers; from clients | 22.4; 15.2 | 19.2; 15.7 | 18.4; 15.8 | | |
| Busiest server over the mean | 1.41 | 4.12 | 1.62 | | |

The floor's run on these machines is void: only 44 of its 288 client processes finished in time. Their medians were 13.8 ms for a read and 25.3 for a write.
The first table's floor is from other machines of the same kind.

| Phase of the ten minutes | Half of the machines finished (s) | 90% | All |
|---|---|---|---|
| Start of the servers | 0.77 | 1.02 | 1.36 |
| 40 new file systems with 2,000 partitions | | | 4.4 |
| Clients connect, open 40 file systems and make their directories | 10.0 | 20.2 | 23.3 |
| Prefill of 26 million files | 15.0 | 18.3 | 20.7 |
| The 600 s of load, until the last task ended | 606.8 | 617.9 | 621.3 |
| Verification | 3.7 | 11.0 | 15.6 |
| `fsck`, one machine for each file system | 2.7 | 6.4 | 21.1 |

| Share of a server machine's four CPUs, mean | |
|---|---|
| rangefs | 24% |
| The tunnel; kernel threads | 13%; 23% |
| Stolen | 16% (up to 52%) |
| Idle, with a sync in progress; otherwise | 5%; 26% |

rangefs's threads waited for a CPU twice as long as they ran. A stat spent 14.1 ms in the server, waiting for its confirmation, and a create 23.4, of which a sync was 1.7.
The last tasks were last because they waited for starved listings. Among the servers the slow ones were again those with stolen time: a mean stat took 7.8 ms on
the 120 with under 10% stolen, and 25 ms on the 52 with over 25%, at equal load. Over ten minutes the slowness moved between machines.

| Fault, at this second | Longest call to a partition that it hit, median of them and maximum (s) | Maximum elsewhere | Recovery |
|---|---|---|---|
| 419: a server is killed | 0.37; 0.37 | 1.0 | 26 replicas rebuilt within 2 s after `--repair-delay` |
| 439: two servers' disk has 20 operations per second, for 20 s | 0.69; 1.0. Reads: 0.3 | 0.9 | Both named as slow after 3.8 s |
| 499: a zone of 80 servers is cut off for 25 s | 0.92; 2.1, with 90% within 1.2 | 1.6 | 114,000 frames/s meanwhile |
| 524: it returns | 0.37; 1.4 | 1.5 | |
| 550: 1,092 partitions cross their thresholds | 0.26; 1.2, of all partitions | | Last successor after 1.4 s |

These are from `probe stalls`, whose medians count only partitions with a call of 0.2 s or more. Calls of 0.9 to 1.9 s also occurred without a fault, the longest just as the probe
opened its connections. So only the zone's cut stands out from the noise. The managers' leader was not in that zone.

On one file system, one server answered 20,000 lookups per second, and no writes, for the whole run, and it had 50% stolen. That is 0.16 per frame, which fits every lookup of a leaf directory going to
one partition. The file system had been created 3.5 s before the setup began, and its 50 partitions were serving. The later run on it had 1.62. The cause was not isolated ([root-hot-spot.md](root-hot-spot.md)).

Memory and disk did not level off during the churn: from second 400 to 600 the daemons' RSS grew from 154 to 172 GB, and their disk use from 36 to 51 GB. The storm added 1,181 groups in that
time, and the generators unlinked 27 million files while they created about 26 million.

### What ends the rate

Offered 300,000 frames/s, the cluster completed 166,171, with servers at half a core each. The 96 generators keep at most 98,304 tasks in progress and had a backlog throughout, so latency
bounded the rate: 0.6 s for the 12 calls of a task, with the starved listings included. The machines were 25 to 30% idle. On 40 servers the floor itself ended at 640 frames/s per server, with its
machines 15 to 25% idle, which would be 255,000 for 400. So these machines cannot reach 450,000, and it was not tried.

## What stands in the way of twice the limit

Against the floor on the same kind of machines, the median stat takes 1.7 times as long and the median set size 1.3 times, with similar or lower p99s. That is within twice the limit, except for creates, which include the generators' backlog,
but that floor is itself 4 times the idle network's. Against the idle network, a stat takes 6.7 round trips instead of one, and the latency limits are missed by a factor of 12 or more.

| Obstacle | Measurement | What would remove it |
|---|---|---|
| The machines' cost per packet and per wake-up | The tunnel, kernel threads and stolen time take 52% of a machine, and rangefs 24%. The round trip of a datagram is 3 ms when idle, and 7.4 with a p99 of 98 under the load. | Other machines. 25 of the 38 packets per frame are the calls themselves. |
| The confirmation of each read | 14 of a stat's mean milliseconds. On 40 servers it takes the floor's median from 7.2 to 26.4 ms. | Leases, which depend on clocks. The client's probe lost at this load. |
| Slow machines lead as many groups as fast ones | 25 ms against 7.8 in the server. | Placement by measured latency. Stricter limits for slow servers were inconclusive. |
| First contacts | A client's first write to a partition reads the index, and its first call to a server makes a TLS handshake: 13% and 5% of the frames in the first minute. | See the section on the index read. |
| Bulk requests on a lagging server | The errors above. | A fix has landed and has not run at this size. |

## Followed up

The second table's problems have their own entries: the [listings](bugs/window-starves-listings.md), the [4.12](root-hot-spot.md), [memory and disk](churn-steady-state.md), and the [zone's stalls](split-votes.md),
where the 1.4 s of its return proves to be one slow machine. The next runs were on [500 smaller machines](thousand-machines.md), and [again on 400 servers](peak-on-400-servers.md), which has the latest table.
