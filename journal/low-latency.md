# Spending idle time on shorter waits

## Problem

Three servers on 8 cores missed the latency limits while a third of their CPU time was idle. In a trace of every request at 7,000 frames/s, the sync was 7% of a write's time.
Most of the rest was waiting for the start or the end of a cycle of the [event loop](event-loop.md): 1.0 ms for the pacing of syncs, 0.7 ms from the end of a sync to the leader's read
of the acknowledgement, and in the churn 0.8 ms behind the one entry in flight (2.7 ms at the p99).

## Decision

`Policy.IsLowLatency` shortens those waits. Two windows of 100 ms in a row must meet both conditions:

| Condition | Reason |
|---|---|
| The workers are idle for a fifth of their time | Saturated, the policy left the CPU time per frame as it was (478 against 476 µs), but raised the write p99 from 40 to 49 ms. The workers' utilization is 76 to 90% there, and 61 to 76% at the highest rate within the limits. |
| A poll has two requests for each peer, and at least four | Then the further packets and wake-ups are few beside the replies. Forced on at the studio's load, the prototype halved the p99 for 13% more CPU time. |

The prototype asked only for four requests per poll. A studio server at twice the mean load would then have added packets and wake-ups when it could least afford them.
With 16 peers the policy now needs 160,000 requests/s, which two cores cannot serve. **So it gains nothing in the studio's layout,** and helps small clusters of large servers.

## Method

A temporary build switched its settings every second, in all servers at once, in runs of 170 to 210 s with churn throughout. Each figure is the median over 9 to 20 seconds of that second's p99, in ms.
The rate was 0.50 to 0.56 of the host's saturated rate. The noise is about 0.7 ms for writes, 0.3 ms for reads and 0.05 cores, and twice that in run 1, whose host had steal time.
Compare within a run. Runs 3 and 4 have the fixes of the churn's own costs.

| Run | Frames/s | Policy off: write p50; p99, read p50; p99, cores | Policy on, as it was then |
|---|---|---|---|
| 1 | 7,059 | 6.3; 12.5, 2.6; 5.8, 5.94 | 3.8; 13.3, 1.5; 5.9, 6.33 |
| 2 | 6,421 | 4.9; 10.0, 2.0; 3.8, 5.06 | 3.3; 7.9, 1.1; 2.9, 5.68 |
| 3 | 8,416 | 5.1; 9.5, 2.2; 4.0, 5.82 | 4.0; 8.7, 1.3; 3.3, 6.30 |
| 4 | 8,485 | not measured | Final: 3.2; 7.6, 1.3; 3.6, 6.41 |

Where it is on, the policy costs 7 to 13% more CPU time.

## What each change gained

The prototype's figures add one change to 65ef5a25, at 10,000 frames/s with churn on a faster host, from 4.5; 7.9 ms for writes, 1.8; 3.1 for reads and 4.84 cores.

| Change | Prototype: write p50; p99, read p50; p99, cores | Beside the other changes |
|---|---|---|
| Syncs 0.7 ms apart instead of 1.8 | 3.7; 6.1, 1.8; 2.9, 4.96 | Against 1.2 ms: write p50 3.7 to 3.3 (run 2) |
| Three entries in flight while busy | 3.8; 6.9, 1.9; 3.4, 5.11 | Write p50 4.4 to 3.8, for 0.1 cores (run 1) |
| A peer's message starts a cycle | 4.0; 6.5, 1.3; 2.6, 4.66 | Not measured |
| Peers are polled every 100 µs within a cycle | 4.5; 7.7, 1.7; 3.1, 4.76 | Read p50 1.9 to 1.5 (run 1) |
| The response to a confirmation is written at once | With the requests: 4.4; 7.3, 1.5; 2.6, 4.95 | With the requests: read p50 2.0 to 1.5 (run 1) |
| Polls every 200 µs instead of 400 | | Write p99 7.9 to 7.2, 8.7 to 8.4 and 9.2 to 8.7 (runs 2 to 4), for no CPU time |

The prototype had a second epoll set, so that a peer's message started a cycle without the clients. Making the streams urgent descriptors measured the same (run 1), with less code.
The polls within a cycle end after 2 ms. The prototype's did not, so a flood from one peer could have starved every later phase.

## Not kept

| Option | Result |
|---|---|
| Replies and confirmation requests ahead of the groups (c0568106) | Read p99 3.1 against 3.6, but write p50 3.8 against 3.2 and p99 8.4 against 7.6 (run 4). The limit of writes binds first. |
| Requests in slices of 200 µs, with all later phases between them | Write p99 7.2, but over all seconds 9.5 and 4.5 for reads, against 8.4 and 3.8 for the usual order (run 4) |
| A sync in every cycle; a due sync in the middle of a cycle | No gain, for 0.1 to 0.15 cores and up to a fifth more context switches (runs 1, 4) |
| The end of a sync wakes the loop, or its thread runs the groups | No gain (runs 1, 2) |
| Ticks spread over 100 ms | 0.3 to 0.8 ms of the median second's write p99 in three runs, but none of the p99 over all seconds |
| Idle workers sleep on a futex; the loop's mutex spins; two more Go processors | No gain (runs 1, 2). The prototype had the first two. |
| An idle worker takes over when a cycle makes no progress for 200 µs | No gain (run 1) |
| The poller spins; an idle worker spins for 150 µs | Worse (run 1); no gain, for 0.3 cores (run 3) |
| A second worker from 150 µs of queued work; from 900 µs | No gain near the limit, though at 2,500 frames/s a write p99 of 4.9 against 6.9 for a third more CPU time (a host with much steal time); 15% less CPU time, and a write p99 of 12.3 against 7.9 (run 2) |
| One more worker than the server's share of the CPUs | Write p99 14.6 against 9.2, and 70% more waiting for a CPU (run 1) |
| Scheduler slices of 100 to 400 µs for all threads, the WAL's writer or the poller | Between 0.8 ms better and 0.3 ms worse (runs 2 to 4) |
| No [spare followers](spare-followers.md) | Write p99 7.6 against 8.7, the same over all seconds, for 0.15 cores (run 3) |

**A loop per core was not built.** Eight servers of one worker each stand in for it: at 11,000 frames/s they needed 5.7 cores instead of 5.0, for the same p99. Each loop would batch a third as much,
and could not take over from one that waits for a CPU. Every option above that added a runnable thread lost.

## Whole runs

Alternating runs on one host, where 65ef5a25 saturated at 15,276 frames/s. None had an error or a wrong answer. The new build is 614a334e without its report of slow round trips. It also has the fixes of the churn's own costs, so the gain is that of both. Each rate followed from the results before it.

| Duration | Build | Frames/s | Worst window: write; read p99, ms | Windows within the limits | Steal time, s |
|---|---|---|---|---|---|
| 90 s | 65ef5a25 | 6,100; **5,300**; 5,600 | 10.8; 4.4, **8.7; 3.8**, 12.5; 4.9 | 8, **9** and 8 of 9 | 1; 1; 5 |
| 90 s | New | 8,900; **7,600**; 8,200 | 14.6; 7.3, **6.3; 2.9**, 1,442; 1,311 | 7, **9** and 0 of 9 | 4; 1; 666 |
| 10 minutes | 65ef5a25 | 4,700 | 65.5; 36.9 | 49 of 60 | 340 |
| 10 minutes | New | **7,000** | **6.3; 2.9** | **60 of 60** | 21 |
| 10 minutes | 65ef5a25 | 4,100 | 13.8; 7.0 | 55 of 60 | 5 |
| 10 minutes | New | 7,600 | 16.9; 8.2 | 54 of 60 | 21 |

The target was 1.5 times the highest rate of 65ef5a25 for ten minutes. These runs agree with it, and do not prove it. There were two pairs instead of three, and no rate at which 65ef5a25 held.
Its first run was spoiled by steal time, though a window of its churn missed too, at 10.5 ms. Its second missed before the churn, while a frame cost a quarter more than usual, which suggests a slow phase of the host.
The miss of the new build at 7,600 lasted for the first minute of the churn, and the run at 8,900 missed there too; the cause was not examined. In runs of 90 s the ratio was 1.43, with the step above it spoiled.
The margins differ more than the rates: a typical window had a write p99 of 5.2 ms at 7,000 frames/s, against 8 to 9 ms for 65ef5a25 at 4,100 and 4,700.

| Three alternating runs, server µs per frame | 65ef5a25 | fe57be14 |
|---|---|---|
| Saturated | 457, 422, 421 | 478, 424, 417 |
| The studio's load | 1,488, 1,351, 1,402 | 1,408, 1,402, 1,319 |

There fe57be14 saturated at 15,570 to 17,812 frames/s. At the studio's load its worst windows had a read p99 of 2.5 to 2.7 ms and a write p99 of 5.5 to 5.8: 1.00 and 0.98 times those of 65ef5a25.

A build with the race detector and the policy forced on ran the main job for 50 s while each server was paused twice, with no race, error or wrong answer. The simulation has no event loop, and never sets the policy.

### A second series, at fixed rates

Commit e11eceac at 7,000 frames/s against 65ef5a25 at 4,650, just under two thirds of that. Both rates were chosen beforehand. The runs alternated on one machine, for ten minutes each, with no error or wrong answer.
Steal time is that of all 32 CPUs, and includes the prefill and the warm-up.

| Build | Frames/s | Worst window: write; read p99, ms | Median window | p99.9, ms | Windows within the limits | Server µs per frame | Steal time, s |
|---|---|---|---|---|---|---|---|
| 65ef5a25 | **4,650** | 9.7; 4.2 | 8.4; 3.9 | 10.0 | **60 of 60** | 793 | 15 |
| e11eceac | **7,000** | 6.9; 3.1 | 5.2; 2.6 | 6.7 | **60 of 60** | 759 | 5 |
| 65ef5a25 | 4,650 | 77.8; 46.1 | 8.1; 3.9 | 48.1 | 49 of 60 | 767 | 214 |
| e11eceac | **7,000** | 7.4; 3.5 | 5.1; 2.6 | 7.0 | **60 of 60** | 756 | 25 |

The host disturbed the third run: 197 s of its steal time fell between about seconds 415 and 495, in the churn. The six windows from second 420 to 480 missed, and so did the run's mkdir p99.
The windows at 500, 520, 550, 560 and 580 s missed too, with a write p99 of 10.5 to 11.3 ms, beside up to 5 s of steal time per 20 s. Whether they would have held on a quiet host is unknown.
Of the fourth run's steal time, 18 s fell into its warm-up and its first seconds.

So the new code has held 7,000 frames/s in three of three runs over both series, and 65ef5a25 has held 4,650 in one of two. The ratio of those rates is 1.505, which **does not prove the target**.
It would take a miss of 65ef5a25 just above 4,650 on a quiet host, and a third pair. The margins suggest that the target is met: the worst window of 65ef5a25 was 3% below the limit of writes, and those of e11eceac 26 and 31%.
But the latency of 65ef5a25 rises slowly with its rate, and it held 5,300 for 90 s.

The runs of 12 s followed, on an undisturbed host. They did not alternate: time allowed two of 65ef5a25, and then three of e11eceac.

| | 65ef5a25 | e11eceac | Ratio of the medians |
|---|---|---|---|
| Saturated: server µs per frame | 455, 416 | 421, 428, 419 | 0.97 |
| Saturated: frames/s | 16,622, 17,973 | 17,840, 17,414, 17,840 | 1.03 |
| The studio's load: server µs per frame | 1,326, 1,316 | 1,378, 1,349, 1,359 | 1.03 |
| There: write p99 of the worst window, ms | 5.6, 5.6 | 5.6, 5.5, 5.5 | 0.98 |
| There: read p99 of the worst window, ms | 2.6, 2.6 | 2.6, 2.6, 2.6 | 1.00 |

At the studio's load every run of e11eceac cost more than either of 65ef5a25, so a small cost is probable. It is within the 5% allowed.

## What stands in the way

At the highest rate the servers use 6.3 of 8 cores, and a frame costs 1.5 times what it does saturated.

- **The kernel leaves threads waiting beside idle CPUs.** In a scheduler trace of run 2, 1.85 CPUs were idle on average. Yet 1,280 times per second a runnable thread waited for over 0.5 ms, and 245 times for over 1.5 ms,
  mostly after a wake-up onto a busy CPU. Another CPU was idle for two thirds or more of that time. The three servers share their CPUs, and this kernel is configured to pack threads onto few of them.
- **Replies take 29% of the CPU time,** and about 12 of those 29 points wake a client's halted virtual CPU. All applies take 15%, and the log's writer 4%.
