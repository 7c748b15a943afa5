# The peak on 400 servers, with overload and cold starts fixed

## Questions

One machine holds about 16 servers at the studio's load, and its loopback has no cost per packet, no stolen time and no slow peers. So it cannot answer these.

1. On 40 two-core servers at 15,000 frames/s: do [spare followers](spare-followers.md) save CPU time or packets, in three alternating runs? They stay only if they do.
2. On the same servers, with 3,000 TLS clients, so that each machine has as many connections as at full size: does a cold start, twice the load or a zone's loss cause a timeout, before and after the
   fixes for overload? This also rehearses the scripts.
3. On 400 servers: does one new file system reach 150,000 frames/s within 10 s, with no error?
4. There, on 40 file systems with the trash, for ten minutes: is there a timeout or a wrong answer, with a lost server, a lost and returning zone and a growth storm in the last third? Where does the time go,
   beside the floor on the same machines?

Question 3 runs first, and then 100 s with the faults of question 4. If either has errors, the cluster is returned at once: the budget allows only one run of ten minutes.

The method is that of [the earlier tables](where-the-time-goes.md#method). The three clusters took 623 core-hours, and no run had a wrong answer.

## 1. Spare followers

Commit 5f8aa74b, 300 clients, 15,000 frames/s, three alternating runs of 20 s.

| | With | Without |
|---|---|---|
| Packets per frame from servers | 22.1, 21.7, 21.9 | 23.2, 23.2, 23.0 |
| Busy share of a server's machine, % | 57.2, 57.8, 57.6 | 58.8, 58.2, 58.5 |
| Server µs per frame | 1,233, 1,260, 1,253 | 1,269, 1,246, 1,269 |
| Stat p50; set size p50 (ms) | 17.4 to 18.4; 22.0 to 23.6 | 17.4 to 18.9; 22.0 to 23.6 |

They save 5% of the packets and under 2% of a machine, in every pair, and no latency. [Their entry](spare-followers.md) has the decision.

## 2. The rehearsal

40 servers, and 3,000 clients on 10 machines. Before is 5f8aa74b, and after is c0568106, on other machines. The benchmark of both kept up to 100 tasks per client in progress.

| | Before | After |
|---|---|---|
| 50,000 frames/s offered: completed; timeouts | 12,142; 263 | 18,102; 0 |
| There: refusals by followers per frame | 2.3 | 0.07 |
| One new file system at 15,000: busiest server over the mean | 1.50 | 1.07, with 9 of 10 shards; one set-up ended too late |
| A zone is cut off for 25 s at 15,000: longest call; errors | not run with 3,000 clients | 2.0 s; 0 |

**I had expected the servers to saturate first, and it was the clients.** Under overload a `stat` spent 22 ms in the server, and 868 ms in its call. A client that lacked CPU took its leader for silent, asked the followers,
opened connections to them, and discarded route answers as late. No test on one machine had starved the clients. [Both](overload-order.md) [fixes](handshake-storms.md) then covered that, and the large run got 125 client machines instead of 96.

One rehearsal cut a zone before the replicas of a killed server in another had been rebuilt, and two calls of the probe waited for the zone's return. The large run leaves 100 s between the two.

The generators' bound of 1,024 tasks per process had closed the loop of the slowest machines in the earlier runs. I first raised the bound to 100 per client. That multiplied the backlog of every overload test by six,
and failed one of them, so only the minimum rose in the end. It equals the bound of the large run: 2,400.

## 3 and 4. 400 servers

Commit 1a350ada. docs/performance.md has the rates, the latencies and the faults. Neither run had a timeout, and nor did the two runs of 90 s with faults, so there was none to explain.

| Mean or median (ms) | rangefs | Floor | By count, at the loaded round trip of 5.1 ms and a sync of 1.1 |
|---|---|---|---|
| Stat, p50 | 14.3 | 8.9 | 10.2; 5.1 without the confirmation |
| Create, p50 | 20.5 | 17.9 | 11.3 |
| mkdir, p50 | 38.9 | | 22.6 |
| Stat; create inside the server, mean | 8.7; 14.8 | | |

The floor ran on the same machines a minute later, from a copy with a common start time, so that all 125 of its processes reported. It batches nothing, which raises its own round trip to 8.5 ms.

| Phase of the ten minutes | Half of the machines finished (s) | 90% | All |
|---|---|---|---|
| Start of the servers | 0.39 | 0.43 | 0.73 |
| 40 new file systems with 2,000 partitions | | | 3.5 |
| Clients connect, open 40 file systems and make their directories | 8.9 | 12.5 | 15.5 |
| Prefill of 26 million files | 5.0 | 5.9 | 7.3 |
| The 600 s of load, until the last task ended | 600.6 | 602.0 | 602.2 |
| Verification | 2.4 | 2.7 | 2.9 |
| `fsck`, one machine for each file system | 2.4 | 6.2 | 12.0 |

| Mean share of a machine's four CPUs, % | Servers | Clients | The floor's servers |
|---|---|---|---|
| rangefs, or the floor | 24 | 28 | 17 |
| The tunnel and kernel threads | 41 | 31 | 45 |
| Stolen | 5 | 5 | 7 |
| Idle | 35 | 38 | 36 |
| Packets sent per frame | 22.8 | 15.2 | 22.3 |

The shares exceed 100% because the scheduler and the timer tick count differently. A server's threads waited for a CPU twice as long as they ran, and its WAL was in a sync 40% of the time.
Of its CPU time, 32% is system calls, with 15% in socket writes; 17% is the Raft groups, with 9% in apply; 5% is the WAL, and 0.5% garbage collection.

**The machines mostly wait, for the network.** A frame's 38 packets cost them more than rangefs does.

**The last were last because their machines were slower.** The median server had 4,880 requests/s, and the busiest 5,655. The median machine had a round trip of 5.4 ms, with 11 ms at 90%; the three slowest had 62 to 92 ms at 90%.
One of them saturated its tunnel for 20 s, and had every call of over 4 s that the probe saw. That led to [a third delay for slow servers](slow-servers.md#the-round-trip-to-peers), which ran for 90 s on the same machines.

## What stands in the way

A stat is within 1.6 times the floor and a create within 1.15, so both are within twice the limit.

| Missed target | Measurement | What would meet it |
|---|---|---|
| The latency limits: p99 of 17 ms for reads, 22 for writes | The floor has 66 and 120, and a datagram's round trip 48. | Other machines |
| Stat p50 within 1.5 times the floor's, and p99 within its | 1.6 and 1.5 times. The floor does not confirm its reads, and the confirmation is 8.7 ms of a stat. The 400 s before the faults had a median window p99 of 79. | Leases, which depend on clocks |
| A zone's cut within 1.5 s | The probe saw 1.3 and 1.4 s in the short runs and 2.0 in the long one; the load saw 3.7 s in both short ones. The cut took up to 5 s to reach all machines, and followers keep naming a leader that only a client has lost. On 50 servers in virtual time, the load's longest call took 1.0 to 1.3 s after a cut at one instant, and 2.2, 2.8 and 3.8 s if the clients lost the zone up to 1, 2 and 3 s before the servers. That fits, but does not prove the cause. | Forwarding through a follower sooner than after 2 s. That delay exceeds the time for which followers name a failed leader, so it was left. |
| A zone's return within 1 s | The rate dips by 7 to 21% for a second or two. The load's longest call was 2.7 s then, against 0.5 to 4.8 s in windows without a fault. | Machines on which that bound can be measured |

## 5. The later changes, on 40 servers

Question: the scheduler's queues and the probes have changed since the large run, and one machine could not add packet loss. With 3,000 clients, are overload, a cold start, and a zone's cut beside 1% of loss still free of errors?

Commit 61969d91, one run each, on 15 more core-hours. None had an error or a wrong answer, and `fsck` was clean after the last.

| Run | Frames/s | Stat p50; p99 (ms) | Longest stat (s) | Busiest server over the mean |
|---|---|---|---|---|
| One new file system, 15,000 offered | The offered rate from the fourth second | 13.3; 541 | 4.7 | 1.03 |
| 50,000 offered | 31,443, and at least 28,300 in each second | 115; 311 | 1.9 | 1.18 |
| 15,000, with 1% of the servers' packets lost, and a zone cut off for 20 s | 15,050 | 15.9; 172 | 2.2 | 1.38 |

The overload's rate is above the rehearsal's, on other machines and with 4,800 tasks in progress in each process instead of 30,000. The two were not separated.
