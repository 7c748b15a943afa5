# The commit path: cycles, syncs and batches

## Problem

A frame cost 0.42 of the CPU time of 1bb32ed at saturation, and 0.56 at the studio's load per server. The goals are 0.25 and 0.40. At the studio's load a
server switched threads 19 times per frame. Of its CPU time, 21% went to the Go scheduler and its monitor thread, 25% to `sendto`, and 7% to syncs.

## Method

The host's speed varies by more than most of these gains, between runs and within one. A temporary build therefore switched one setting every 400 ms in all
servers at once, and recorded their CPU time per request. A *switched* figure is the median over 8 to 12 such intervals, with an error of about 1.5%.
A *pair* is two consecutive runs of 9 s, with an error of about 4%. The loads are the two commands in docs/performance.md.

## What each change gained

The [event loop's cycle](event-loop.md) came first. Gains are in server CPU time.

| Change | Method | Studio load | Saturated |
|---|---|---|---|
| A group runs once per cycle, after all input | pair | 8%, with steal time in the first run | |
| The WAL's writer keeps its thread while it waits | pair | 5% | |
| A paced loop runs the groups of a finished sync, so that their messages share packets | two pairs; switched | 2 and 2%; -2% | |
| [Spare followers](spare-followers.md) | switched | 5.5% | 2% |
| A confirmation prefers a peer that gets a packet in this cycle anyway | switched twice | -1 and 3% | |
| Reads of one group share a confirmation until it is sent | switched, noisy host | | none; it halves the confirmations [between machines](where-the-time-goes.md) |
| A sync every 3 ms instead of 1.5 | switched | 8% | |
| Polls every 400 µs instead of 500, for the read p99 | switched, busy machine | -5% | |
| Round trips are timed without a system call; a new profile for the compiler | not measured alone | 1.2% of a profile | |

A sync every fifth poll, 2 ms, leaves the write p99 a millisecond below its goal. [Unconfirmed hints](unconfirmed-hints.md) made room for it.

`transport/batching` chooses the intervals from the load of the last 100 ms, and is pure. The simulation has no event loop, so it sets a fixed policy: it runs
the pacing of syncs and entries and the spare followers, but neither the polls nor the choice of the policy.

Two changes are for the tail. A read avoids a peer as soon as its oldest unanswered request is older than the other's round trip, and one timeout now ends all
requests to that peer. Before, each timeout raised the next, and a paused follower stalled reads for 80 and then 200 ms. A confirmed read that is ahead of the
apply waits for it, without a ReadIndex round. No read waits for the leader's own sync (`TestReadsDoNotWaitForTheSyncsOfTheLeader`).

## The writer's thread

With `sync.Cond`, the runtime wakes a thread that must steal the writer, and that thread wakes another. The writer now sleeps on a futex. It releases its
processor through `runtime.entersyscallblock`, which it reaches by `go:linkname` as its write already did. That is a dependency on the runtime's internals, which
[a later design](wal-writer-thread.md) removed.

| Wait of the writer | CPU per request |
|---|---|
| Futex after `entersyscallblock` (kept) | 1 |
| `sync.Cond`, which needs no internals | 1.05 (pair) |
| Futex through `syscall.Syscall6` | 1.34 (switched). The monitor thread retakes the processor, and then polls every 20 µs. |
| The write through `syscall.Syscall6` too | 1.28 (switched) |

Linux AIO or io_uring from the loop would need no thread. I did not build it: ext4 updates the file's times in the submitting thread and can wait for its
journal there, which would make reads wait for the disk. About half of the gain would also only move to kernel threads, which the benchmark does not count.

## One directory

An entry of 256 KiB applied for 10 ms, during which a follower acknowledged nothing and the leader proposed nothing. Entries now end at 32 KiB, up to 24 full
ones are in flight, and a group returns to its inbox between two applies. In consecutive runs that gave 164,500 creates/s against 144,000, for 15% more CPU
time per create. Part of that gain was a defect: the listing's reads waited for a commit index that kept moving, and took 20 ms instead of 7. With that fixed,
the rate was 145,000 to 147,000 on a slower host, so the gain by itself is not established. Without any listing the new entries gave 174,000 against 146,000.

The first version returned in the middle of one of the library's apply messages. The library then lags behind the applied index, and panicked when it looked for
unapplied changes of members. The library now gets a small limit for those messages instead.

## Result

Three alternating runs of 281b09f and 1bb32ed, with no error or wrong answer. They include everything else that changed since the figures at the top,
among it the trash, snapshots, recursive usage and fair queueing.

| | 281b09f | 1bb32ed | Ratio of the medians | Goal |
|---|---|---|---|---|
| Saturated, µs per frame | 512, 458, 436 | 1,524, 1,614, 1,480 | 0.30 | 0.25, missed |
| Studio load, µs per frame | 1,462, 1,462, 1,408 | 3,181, 3,163, 3,162 | 0.46 | 0.40, missed |
| There: read p99, ms | 2.8, 2.8, 2.7 | 29, 26, 26 | | 3 |
| There: write p99, ms | 6.0, 6.0, 5.9 | 32, 30, 30 | | 7 |
| Median create on an idle cluster, ms | 0.80, 0.70, 0.77 | | | 0.9 |
| Creates/s in one directory | 144,000, 161,000, 163,000 | | | 170,000, missed |

## What bounds it

The roofline below is the part of a profile that today's messages and syncs need in any implementation. It is derived from one profile of each load, taken with
polls of 500 µs and syncs every 1.5 ms, and not from separate measurements of an echo and a sync.

| µs per frame | Studio load | Saturated |
|---|---|---|
| 12.8 replies | 295 | 187 |
| Writes to peers | 178 | 6 |
| Reads of sockets, polls and sleeps | 180 | 42 |
| Syncs, with their wake-ups | 225 | 6 |
| Lookups, and applies on three replicas | 155 | 87 |
| Roofline; as a ratio to 1bb32ed | 1,033; 0.33 | 328; 0.22 |
| Raft, decoding, queues and allocation: the rest | 501 | 147 |

The goals would need that rest to fall by half and by two thirds. It has no peak: no function has 2%, and most samples are first touches of a connection, a group or a
message. On loopback, 14 to 18% of all samples are the wake-ups of other threads, most of them a client's during a reply. At the studio's load, longer
polls trade the read p99 for CPU time, and `--max-poll-interval` selects that. Between machines a round trip hides a longer poll, so the interval could follow the
round trip: polls of 1.5 ms saved 7% in [one run on 40 servers](where-the-time-goes.md). That is not built.

## Not kept

- Waking a helper thread at 1 ms of queued work instead of 0.3: 2% less at the studio's load, 2% more saturated.
- Four times larger polls and syncs at saturation: 2.5%, within the error.
- Polls every 700 µs: 8% less CPU than at 500, but a read p99 of 5 ms.
- Reusing the decoded messages. All allocation is 2.5% of the profile, and most of it is inside the library.

## A second pass

The goals were still missed, at 0.32 and 0.46. These figures are switched every 80 to 400 ms, with their standard error where it was computed. The host
often had steal time. Gains are in CPU time per request.

| Change | Studio load | Saturated | Kept |
|---|---|---|---|
| [The writer's thread](wal-writer-thread.md) without the runtime's internals | 3% | within the error | Yes |
| As many workers as the server's share of the CPUs, instead of one more. This corrects `--local`, and changes nothing on a server of its own. | | 3.6% | Yes |
| A second worker from 600 µs of queued work instead of 300 | 6 ± 1.5% with steal time; 0 ± 1.3% on a busy machine. At 1,000 µs: 3% on a quiet host. | 2 ± 2% at 1,200 µs | While paced and not busy |
| The same from 1,200 µs, at 8,000 frames/s on 8 cores | | 15%, but the median read takes 3.4 ms instead of 2.2 | No |
| A connection's eight allocations are one, which the loop prefetches. Only the prefetch was switched. | -1 ± 2% | 1.7 ± 1.2%; 2.7 ± 1.8% on a busy machine | Yes |
| Prefetching the state of TLS | -1.5 ± 0.8% | 0 ± 1.4% | No |
| Prefetching a group, its replica and its members | 0 ± 1.3% | -1 ± 1.3% | No |
| Reading requests for up to 6 ms per cycle instead of 2 | | -1 ± 1.1% | No |
| A sync every sixth poll instead of every fifth | 1.5%, and a write p99 of 6.2 ms instead of 5.6 | | No |
| Polls every 500; 600 µs instead of 400, with a sync every fourth | 3%; 9%, and a read p99 of 3.0; 3.2 ms instead of 2.7 | | No |

Entries of 32 KiB by themselves, in two alternating runs in one directory: 144,300 and 151,300 creates/s at 50.8 and 49.5 µs each, against 137,100 and 144,800 at 47.2 and 43.8 µs with
256 KiB. They stay, for 5% more creates at 10% more CPU time, which only a group with that backlog pays.

Profile-guided optimization by itself, with a new profile, in three alternating runs on a quiet host. The mean ratio of the six pairs is 1.00, so the profile and its script are deleted.

| Server µs per frame | With the profile | Without |
|---|---|---|
| Studio load | 1,480, 1,383, 1,344 | 1,457, 1,443, 1,325 |
| Saturated | 513, 449, 457 | 509, 458, 449 |

### Not built

- **A poll interval that follows the round trip.** A read waits for up to three polls, so any longer interval adds to every call. Below a round trip of 1.6 ms, a quarter of it
  is less than today's interval, so no cluster within one site would gain. At 3.5 ms, polls of 1.5 ms [saved 7%](where-the-time-goes.md) and raised the median write from
  18 to 22 ms to 24.6. `--max-poll-interval` offers that trade. The test machine's kernel has no `netem`, so nothing new was measured.
- **Appends that reach the library in batches.** A follower could store and acknowledge an append itself, and give the library the merged appends at its next tick. That needs
  no private field. But a frame runs groups 14 times at the studio's load, of which 2.5 are appends, and a group gets only two or three entries per tick. By estimate it saves 1.5%.
- **No run of the leader for its own sync** until a follower has answered: 1.9 of those 14 runs, and by estimate 1%.
- **One partner for each server.** A server has eight copysets, and a cycle at the studio's load has two requests, so a confirmation rarely shares its packet. Peers'
  packets take about 16% of the CPU time. If all groups that a server leads had one follower in common, that would fall by over half. But the loss of those
  two servers would then stop all of those partitions.

## What bounds the goals

The final figures are in [former-figures.md](former-figures.md#frame-output-of-a71786e): 0.29 saturated and 0.44 at the studio's load. d5f92b9 needs 0.26 and 0.48, with leases.

This roofline replaces the one above, which came from a profile. An echo server in C, outside the repository, ran with the servers, CPUs and client counts of the two loads. It polls
every 400 µs and answers 128 bytes. With confirmations, each request first makes a round trip to one of six peers (one, when saturated), in one packet per peer and poll. With syncs, a second
thread writes 4 KiB every 2 ms (5 ms). Its clients send 57,600 and 200,000 requests/s in an open loop. One run each, and two of the last row.

| | Studio load: µs per request; per frame | Saturated |
|---|---|---|
| Echo | 37.6; 481 | 14.7; 188 |
| With confirmations | 53.6; 686 | |
| With confirmations and syncs | 62.7 and 64.5; 814 | 11.7 and 12.7; 156 |
| Tables, per frame: applies on three replicas 24 and half a listing 26, from `BenchmarkFrames`; 9.5 lookups at an estimated 2 | 70 | 70 |
| Roofline; as a ratio to 1bb32ed | 884; 0.28 | 226; 0.15 |
| Measured | 1,398 | 437 |
| Goal | 1,258 | 374 |

The saturated echo got cheaper with confirmations. The likely cause is that its replies then leave together, and wake the clients less often.

| Goal | What bounds it |
|---|---|
| 0.40 at the studio's load | The echo alone takes 58% of the measured time, and its polls and syncs are set by the latency goals. Of the other 580 µs, 140 would have to go. They are cache misses in 14 runs of groups and 13 requests, where no function has 2% and prefetching gained nothing. Polls of 600 µs would about reach the goal, and miss that of the read p99. |
| 0.25 saturated | 63 µs would have to go. Replies take 36% of the profile, and 16% of it is the release of locks after a wake-up, mostly of a client's halted virtual CPU, which a server pays only on loopback. Grouping the replies by client process would gain only in this benchmark, so it was not built. Apply, reads and request handling take [32%](prefetching.md), and Raft, the log and the transport's own code 15%. |
| 2,000 frames/s per core within the limits | Saturated, a core completes 1,900 to 2,100, with a read p99 over 20 ms. Within the limits the batches are smaller, and a frame costs 620 to 730 µs. A write passes three polls and a sync, so its p99 is 8.5 to 9.2 ms at 750 to 1,000 frames/s per core, with no margin for the churn's 50% more mutations. Why the churn costs 5 ms in a long run and little in a short one was not examined. |
| 170,000 creates/s in one directory | [One leader does all the work for the clients](prefetching.md#what-bounds-one-directory). |
