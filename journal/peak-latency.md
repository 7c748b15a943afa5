# The slowest calls at 20,000 frames/s

## Problem

Three servers on 16 cores kept 20,000 frames/s for ten minutes, but only 10 to 21 of the 60 windows met the latency limits. In bursts of
several seconds, the p99 reached 98 ms for writes and 70 ms for reads, also without steal time. I had three suspects: an uneven share of
leaders, growing listings, and checkpoints. None was the cause.

## The bursts were in the load generator

A temporary build wrote, for every process and second, the gaps between polls, the waits in each queue, the syncs, the collections and the
scheduler's run-queue time. I compared the best third of 300 seconds with the worst tenth, on an otherwise idle machine.

| Mean per second | Best third | Worst tenth |
|---|---|---|
| Write p99, read p99 | 9.5, 3.1 ms | 35, 22 ms |
| Servers: CPU | 11.8 cores | 11.9 cores |
| Servers: wait of a request for a worker; sync | 363; 548 µs | 363; 532 µs |
| Clients: wait of a reply for the loop, over 16 processes | 27 µs | 245 µs |

The servers did not change at all. The busiest had 1.01 to 1.07 times the mean load throughout another run. One client process was late, and
a count of late polls by CPU showed where: 3,629 ms on CPU 31 and at most 131 ms on any other. All interrupts of this machine's disk go to
CPU 31, which belonged to the clients. A client process has one thread and needs 72% of a core, so the servers' syncs saturated it.

The servers now get CPUs 16 to 31, and with them the cost of their own disk. In the next run of 300 s, the worst read p99 of a window was
3.6 ms instead of 21.5. That is a correction of the measurement, and no gain of the product.

## Comparing settings on a noisy host

What remained was a write p99 of 7 to 9 ms before the churn, and 10 to 14 ms during it. Separate runs could not rank the settings: within seven minutes
the host's steal time went from 13 cores to none, and the median create from 86 to 3.5 ms. So the temporary build switched its setting every
second, and a run cycled through up to 17 of them. Each figure below is the median over 6 to 20 seconds of that second's write p99, in ms, during
the churn, with the servers' cores in parentheses. Differences under 1.5 ms are noise. Compare within a column.

| Setting | Run 1 | Run 2, a slower machine | Run 3, 3 cores of steal time |
|---|---|---|---|
| Before | 11.4 (12.9) | 15.1 (11.7) | 22.0 (12.0) |
| **A:** a follower applies 8 entries together | | 13.2 (11.5) | |
| **B:** one entry in flight per group | 9.0 (12.4) | | |
| **Kept:** A and B | | 11.8 (11.1, with C) | 19.5 (11.4) |
| **C:** no round for a redundant acknowledgement | | 15.6 (11.8) | 17.9 (11.5), with A and B |
| Two entries in flight | 9.7 (12.7) | | |
| 64 groups inline instead of 16; 6 | 14.7 (12.6); 10.2 (12.9) | | |
| Shares of 250 µs instead of 400 | 9.7 (13.0) | | |
| A poll after 12 requests instead of 24; after 40 | 10.1; 9.7 | | |
| Raft streams read at once | 10.8 (13.1) | | 19.5 (11.5), with A and B |
| The dispatcher serves the streams itself | 10.6 (12.5) | | |
| Writes to peers not deferred | 8.8 (13.1) | | 24.1 (11.3), with A and B |
| Syncs not paced | 9.2 (13.0) | 13.1 (11.1), with A, B and C | |
| The processor kept during a sync | 8.6 (12.7) | 14.6 (11.8) | 21.0 (11.3), with A and B |
| 5 processors instead of 7; 10 | 12.5; 10.0 | | |
| Each server on its own third of the CPUs | 12.2 (12.6) | | |
| A scheduler slice of 200 µs | 10.6 (12.9) | | |
| No garbage collection | | 16.3 (11.4), with A and C | |
| Checkpoints synced every 512 KiB instead of 4 MiB | | | 19.5 (11.3), with A and B |

Only A and B repeated their gain: together 5% of the CPU time, and 11 to 22% of the write p99. Three settings that looked good in the first run
did not in a later one. On a loaded machine, a second without checkpoints, or without the WAL's cleaner, had 7.6 and 6.8 ms against 8.1.

Run 2 ended with stalled writes and a dead server, which also lowers its CPU figures by a tenth. The logs were lost. The likely cause is
the switch itself: it could change the inline limit between two uses, which loses a group or runs it twice. A kill under the same load, without that race, cost one second with a write p99 of 241 ms.

## The two changes

**A.** A follower hides the commit index of an append from the library until eight entries can apply or a tick has passed. That saves the
library's two messages per apply, and the entries share the partition's cache lines.

- I first wrote that a lower commit index is always safe. It is not. The library applies a change of members when it applies the entry, and relies on
  a replica that stores the second change knowing that the first is committed. So an append with a change of members keeps its commit index.
- The recovery of a partition chose its survivor by commit index, and could now discard acknowledged mutations. The independent check found that by reading.
- The first version also deferred large entries, and creates in one directory fell from 151,000–164,000 to 127,000 per second, in three alternating
  runs. A follower acknowledges nothing while it applies. Appends over 1 KiB now apply at once.

**B.** A saturated server already kept one entry in flight. It now does so from a third of its processors' time, if its loop is paced. The median
create rises by 0.4 to 0.7 ms, so a lightly loaded server, or one with few clients, keeps three.

## Results

Ten minutes at 20,000 frames/s, three runs on a quiet machine: 47, 50 and 54 windows of 60 were within the limits, against 10 to 21 before. All but two of
the others were in the churn, which adds half as many mutations again, and all but two had a write p99 under 12.5 ms. Saturated frames cost 314, 270 and 278 µs,
against 334, 276 and 288 in alternating runs of the parent. Saturated creates did not change: 43 to 49 µs against 45 to 47.

## What did not help one directory

The leader's apply takes 44% of one core there, and nothing is saturated, so I tried to smooth the pipeline with smaller entries, returning to the
inbox after each. Three alternating runs on a loaded machine:

| Entries of up to | Creates/s | Pages listed in 10 s |
|---|---|---|
| 256 KiB (kept) | 145,000 to 158,000 | 1,885 to 2,228 |
| 32 KiB | 141,000 to 164,000 | 1,873 to 3,173 |
| 12 KiB | 113,000 to 134,000 | 3,732 to 5,136 |

Each entry gives the listing a turn at the partition's lock, for about a millisecond. With no listing at all, the rate was 8 to 12% higher.

## What stops the rest

A write passes seven queues: three polls, three thread wake-ups and a sync, at 0.2 to 0.6 ms each, so its median is 4 ms and its p99 a little over twice
that. The servers switch threads 50,000 times per second, and a halted virtual CPU takes about 80 µs to wake. Every setting that shortens one wait
adds wake-ups, at 75 to 82% utilization. The profile is flat: 27% in `sendto`, 15% in applying and replying, 8% in switching threads.

The same wake-ups bound one create on an idle cluster. In a trace of its system calls, 1.55 ms were four deliveries to a sleeping thread at 0.1 ms each,
0.5 ms for the sync while three replicas share one disk, and 0.6 ms of code and futex calls on cold processors. Only spinning would remove them.
