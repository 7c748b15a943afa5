# Slow servers

## Problem

A dead server loses its leaders within 1.5 s, but a slow one kept them. With 400 ms writes on the root's leader, the median `stat` took 500 to 700 ms.
A process that was stopped for 400 of every 500 ms stayed below the 700 ms of the failure detector. `status` said healthy in both cases.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Lower the failure detector's timeouts | Elections under load, and no finite timeout covers a process that runs for 20 of every 100 ms. |
| Compare the latency of requests | It depends on the mix of requests and on the load. A hot server would look slow, and its successor next. |
| Peers report round trips | This also sees a slow link, but cannot tell which end is slow without a matrix of all pairs, and does not see the disk. |
| Each server yields by a fixed threshold | A delay that all servers share would move leaders in circles. |
| **Each server measures two delays, and the managers compare them with the median** | Chosen. It needs a leader of the managers, like all balancing. |

## Design

- The **sync delay** is the mean duration of the WAL's syncs. The **scheduling delay** is the mean lateness of a timer of 25 to 75 ms. A fixed
  interval would lock to the 100 ms period of a CPU quota.
- A window lasts about 0.5 s. A delay is persistent if four consecutive windows have it. One pause of any length ends in one window, so it moves nothing.
- A saturated process also has late timers. On a cluster whose processors differ, the slower ones saturate first; moving all their leaders would saturate the
  rest. So a window in which the process used half of its cores does not count, unless its syncs took five times its lateness.
- The managers compare a server's *lowest* window with the median of the *means*, so noise counts against a move. The factor is 5, and the minima are
  100 ms for syncs and 25 ms for scheduling. Fewer than half of the servers can be slow, and a delay that most share moves nothing.
- A slow server keeps its replicas: as one follower of two it delays nothing, and a drain is the operator's decision.
- It is slow until 5 s after its last delay. It then returns like a restarted server ([returning-servers.md](returning-servers.md)). A server under a
  CPU quota is slow only while it leads, so each relapse within 10 minutes adds a wait of 15 s, 30 s, and so on up to 5 minutes.

## Measurements

Five servers as processes on three cores, 20 partitions, 40 creates/s. The time from the start of the fault until `server list` shows no leader, in three runs:

| Fault | Before | Seconds |
|---|---|---|
| `strace` delays each `pwrite64` by 400 ms | never | 2.5, 2.6, 3.0 |
| Stopped for 400 of every 500 ms | never | 2.0, 2.0, 2.1 |
| Stopped for 80 of every 100 ms | never | 2.0, 2.2, 2.3 |

With the slow disk, the median `stat` then took 0.7 ms, and the median create 1.8 ms.

Two servers shared one core and four shared another, so their speeds differed by a factor of two. Under 512 concurrent batches, listings or creates, of which the
batches and the creates saturated the second core, no server was found slow in six runs of 15 s.

## Not covered

A network that is slow only toward clients or without reads, a disk that is slow only on reads or on a minority of its syncs, a disk below 100 ms, and slow managers.

## Lower minima: not adopted

On 400 real servers, the machines with over 45% of stolen time set the p99, with syncs of 13 ms against a median of 1.7 ([where-the-time-goes.md](where-the-time-goes.md)).
Applied to that run's samples of 2 s, a rule of 5 ms and four times the median would have named 122 servers in 70 s, with 345 onsets; after 10 s of persistence, still 47 with 56.
Each onset redirects every client of about ten partitions. One run on 40 servers with 4 ms, 2 ms and a factor of 3 named 7 servers in 40 s, and its p99 was within the noise of the
default's. With the defaults, a disk that was slowed there lost its leaders in 3 s.

## The round trip to peers

[On 400 servers](peak-on-400-servers.md), every call of over 4 s that the probe saw had its leader on one machine, whose network was saturated. Its syncs took 17 ms and its timers were nearly on time, so it kept its leaders.
Its reads waited 160 to 1,200 ms for their confirmation, against 12 ms elsewhere. That wait is now the third delay, with a minimum of 50 ms. It costs no message.

| Variant, in virtual time with a round trip of 400 ms on one of three servers | Time until it leads nothing |
|---|---|
| The median over at least two peers in each window | 3 to 29 s. The fast servers asked only each other, so they had no value, and the cluster's median was the slow server's own. |
| One fast peer also counts | 2 to 13 s. Readers in lockstep made the slow server ask one peer per window. |
| **The samples of a single slow peer are kept until a second is asked** | 2 to 5 s in 60 runs |

Two runs of 90 s on the same 400 servers, with a killed server, a zone's cut and return, and a growth storm. The second build also has 25 minutes of other changes, and the machines' speed varies.

| | Before | After |
|---|---|---|
| Longest call | 13.0 s | 3.7 s, at the cut |
| Stat p99; p99.9 (ms) | 197; 1,409 | 113; 319 |
| Longest call of the probe after the zone's return | 3.7 s | 0.6 s |
| Servers named as slow | | 14 of 400, with 19 onsets |
| Busiest server over the mean; elections | 1.35; 3,236 | 1.39; 3,072 |
