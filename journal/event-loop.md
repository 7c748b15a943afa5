# An event loop that paces itself

## Problem

With a goroutine per connection, 12 servers at 4,500 requests/s each used 2,380 µs of CPU per frame, five times the saturated
cost. Nothing batched: each request woke a thread, and each mutation had its own peer writes and three syncs.

## Decision

One loop per daemon reads all sockets, outside the Go runtime's poller. Under load it polls at intervals, defers writes to peers
to the end of a batch, and lets the WAL sync every third poll. The interval is a sixteenth of the mean time between two requests
of one connection, at most 500 µs, so a closed loop of few clients is never paced. A connection with 40 requests in 100 ms is read at once.

## What each change gained

Alternating runs on a separate 32-core machine, three each unless noted. Its host was at times heavily contended.

| Change | Before | After |
|---|---|---|
| The loop, at 800 µs: CPU per frame at 4,500 requests/s per server | 2,377–2,394 µs | 1,459–1,528 µs |
| The same: write p99, read p99 | 4.7–9.7, 1.7–2.2 ms | 9.7–10.2, 4.4 ms |
| The same at 20,000 frames/s | 635–645 µs | 449–462 µs |
| The same, saturated | 457–494 µs | 414–452 µs |
| 500 µs, shares by measured cost and the fair queue, together, at 4,500 requests/s (one run, contended host) | | 2,089 µs; read p99 3.9 ms |
| Commit index left to the next append, inline session result, one stack growth, together (contended host) | 568–609 µs | 540–587 µs: within the noise |
| Streams drained, and 16 groups inline instead of 64: write p99 during churn at 20,000 frames/s | 125–287 ms | 17–29 ms |
| 6 Go processors per server instead of 10 (one run): write p99 before churn | 9.5–11.5 ms | 7.8–8.1 ms |
| Bloom filters for revocation, one clock read per renewal | not measured alone | |

The shorter interval bought margin on the read limit, and gave back much of the CPU gain at low load. With 400 servers the
cost was 1,337 µs per frame.

## What failed, and wrong guesses

- **12 µs per socket** was the first estimate for dividing a poll. The real cost was 25 to 35 µs, so the dispatcher took milliseconds
  of work, and the median stat at 20,000 frames/s was 3.3 ms. Shares now follow measured cost.
- **One read per turn for every socket** is fair to clients, but capped a Raft stream below the demand at 20,000 frames/s.
  Writes queued for a second while reads were fine. The disk was suspected first.
- **Sleeping in `ppoll` while holding the processor** (`4614d7d`, reverted by `0170818`) removed the runtime's monitor thread,
  13% of the profile at low load, and 29% of the context switches. Work stealing took the time back: 1,368–1,570 against 1,492–1,495 µs.
- **A 250 µs interval** and **`GOGC=500`** changed nothing beyond the noise (one run each); the second doubled RSS.
- **No pacing, with the loop** (one run): the same median, but a write p99 of 24–45 ms and a read p99 of 13–30 ms.
- **io_uring.** A C echo server with 3,000 connections, multishot receives and batched sends, three runs on a loaded machine:
  8.7–9.6 µs per request against 9.6–10.1 for epoll when saturated, and 24–35 against 27–30 at 4,500/s. That is under 1 µs of 20,
  and nothing at low load, so it was not built in Go. The time is in TCP, not in entering the kernel.
- **Runs of 6 s** overstate the cost of a frame: nearly every client meets each directory with a cold cache.

## Where a frame's time goes

A profile of overloaded servers (606 µs per frame, on a loaded machine), inclusive shares:

| Part | Share |
|---|---|
| `sendto`, with the receiver's TCP processing on loopback | 25% |
| `recvmsg`, `epoll` | 12% |
| Reads: decoding, trees, grants | 15% |
| Raft rounds and the library, without apply | 11% |
| Apply on three replicas | 7% |
| WAL writes | 4% |
| Go scheduler and its monitor thread | 9% |

The kernel has half. No function in user space has more than 2% of its own; most of those samples are first touches of a connection,
a group, a session or a page. That flat profile is what stops the 400 µs target.

## Overload

Ready sockets wait in one queue, streams first, and at most two shares per processor run. After 50 ms of queueing, only the requests
beyond 16 per connection are refused. Offered 15,000 frames/s, two cores completed 3,516, at 574 µs each against 537 µs in a closed
loop, with no election and no error (one run, loaded machine; memory was not recorded).

## Batching by load

With the [wake-ups of clients](reply-wake-ups.md) out of the profile, a frame cost 340 to 420 µs saturated but 560 µs at 20,000
frames/s, and 1,700 µs at 4,500 requests/s per server. The work is the same; only the batches differ. Each row was measured by
itself on an otherwise idle machine. Its host's speed varied by 15% between runs, so compare within a row.

| Change | Load | Before | After |
|---|---|---|---|
| One entry in flight per group instead of three | saturated creates | 68, 56, 53, 53 µs | 53, 51, 48, 47 |
| The same | saturated frames | 452, 410, 411, 394 | 396, 405, 394, 366 |
| Shares of 1,500 µs (and 64 groups inline) | saturated frames | the same | 389, 364, 373, 395 |
| The same | saturated creates | 68, 56, 53, 53 | 69, 60, 57, 71 |
| **Kept:** both, only while saturated, with 16 groups inline | saturated frames | 554, 425, 410 | 374, 357, 328 |
| The same | saturated creates | 76, 59, 55 | 61, 55, 49 |
| **Kept:** huge pages for the Go heap (one run) | saturated frames | 520 | 490 |
| **Kept:** release the processor before a sync | 4,500 requests/s | 2,173, 1,906, 1,914 | 1,961, 1,778, 1,758 |
| **Kept:** profile-guided optimization | saturated; 20,000; 4,500 | 419, 427; 583, 574; 1,655 | 396, 423; 574, 557; 1,582 |
| **Kept:** poll after 24 requests and sync after 32, if that is sooner: median create in ms, in runs with little steal time | 20,000 frames/s | 4.4 to 5.0 | 3.4 to 3.8 |

A saturated server's latency is the wait for a processor, so larger batches shorten it: the write p99 of saturated creates fell from
48–70 to 41–46 ms. An unsaturated one must keep its pipeline, and one large directory must overlap entries, so 64 waiting commands
start an entry in any case. Saturation takes two windows in a row, so that a garbage collection does not switch it on.

Not kept:

- **CUBIC instead of BBR** on the sockets: 56 against 56 µs per create, and 412 against 411 per frame. The choice stays with the system.
- **A timer slack of 2 ms for the runtime's monitor thread**: 1,470 against 1,706 µs at 4,500 requests/s, twice the gain of releasing
  the processor, and nothing at 20,000 frames/s. Setting it for that thread alone needs `CAP_SYS_NICE` or a second `exec`, and it
  delays the recovery of a processor from any other blocking call. A slack of 1 ns for the other threads changed nothing.
- **A larger heap** (128 MiB of ballast, or `GOGC=500`): 1 GB more RSS on three servers, and no gain above the noise.
- **Polls every 150 µs**, and **6 or 9 processors** instead of 7: within the noise.
- **Two clusters side by side** on a loaded machine, to give both builds the same noise: the ratio of two builds still ranged from
  0.8 to 1.3. Only an idle machine could resolve 5%.

## Where the slow calls are

At 20,000 frames/s each slow call (a stat over 3.5 ms, a create over 9 ms) was matched against the garbage collections of every
process and the syncs over 3 ms. I expected the clients' collections, which take 100 ms on one processor.

| Run of 30 s | Steal time | Slow creates | During a slow sync | A server's collection | The client's collection | None of these |
|---|---|---|---|---|---|---|
| Write p99 15.6 ms | 16 s | 63,700 | 51% | 20% | 1% | 28% |
| Write p99 9.7 ms | 6 s | 8,600 | 22% | 40% | 2% | 35% |
| 14,000 frames/s, p99 7.2 ms | 4 s | 660 | 6% | 24% | 16% | 55% |

The device's mean write took 0.11 to 0.15 ms in all three, so a slow sync is mostly a wait for a processor, in the guest or on the
host. Across the runs at this rate, the p99 followed the host's steal time more closely than any setting: 9 to 11 ms with about 1 s
of it per run, 12 to 20 ms with 15 s, and 18 to 52 ms with 50 s or more. A server collects every 2 s. It allocates 6 KB per mutation and
replica, 60% of it for the messages that etcd Raft builds and 20% for those that we decode for it.

That holds only for runs of 20 to 30 s. In runs of 10 minutes, two thirds or more of the windows missed a limit with almost no steal time.
[peak-latency.md](peak-latency.md) has the cause.

## Cycles of ordered tasks

The dispatcher above gave each share of sockets a new goroutine, wrote each reply at once, and parked in the runtime's poller between
polls. At the studio's load per server, a profile had 20% in `finish_task_switch`, 10% in futex calls and 8% in the runtime's monitor thread.
A frame took 17.3 context switches and 86 system calls, of which 41 moved data.

The loop now has one queue per phase: streams, requests, Raft groups, the log, writes to streams, replies. A worker takes the oldest task of the
earliest phase, and polls when there is none. Another worker is woken only for 300 µs of queued work, and no worker waits for another.

| Option | Verdict |
|---|---|
| One thread for everything | Not built: a server could use only one core. |
| Fork and join in each phase | Not built: one descheduled thread or one long task would hold up the cycle. |
| Ordered queues without a barrier | Chosen. A cycle grows with the load by itself, because the next poll waits for empty queues. |

One run each on a loaded machine, three servers on three cores at 1,125 frames/s, counted with `perf stat`:

| Sleep between polls | Server µs per frame | Context switches | System calls | `epoll_pwait`; `nanosleep` |
|---|---|---|---|---|
| The former loop | 1,399 (1,242 in another run) | 17.3 | 86 | 13.7; 3.9 |
| `ppoll` that keeps the Go processor; park if a goroutine is runnable | 18% above the former loop | 16% above | 5% below | 27% below; 81% above |
| **Kept:** the same, but yield first, and park only if one is still runnable | 1,262 | 13.3 | 76 | 6.5; 0.5 |

Mixing the two kinds of sleep was the worst. Each park lets the monitor thread sleep deeply, and after each wake-up it runs 50 times at 20 µs.
`runtime/metrics` tells whether a goroutine is runnable, so nothing depends on the runtime's internals.

Saturated, on two cores, a frame went from 14.5 to 12.1 to 12.9 `sendto` calls, and has 12.4 reads, for 12.6 requests. That is the floor for clients
with one call in flight. Those two calls are 28% of the profile with TLS, and the records of TLS 8%.

Not kept:

- **Keeping the processor in an unpaced wait,** for up to 2 ms. One client's creates fell from 1,127 to 826 per second, since the log's goroutine
  then had to be stolen by another thread.
- **One more Go processor than cores,** so that the hand-off before a sync finds an idle one: a quarter fewer futex calls, and about 3% of the CPU,
  which is within the noise of two runs each.
- **A record layer of our own.** By the profile, half of the 8% is AES-GCM and the first touch of its keys. The rest is not worth code that handles keys.

## Bare acknowledgements

A trace of `net_dev_xmit` showed 0.67 packets without data per request. Linux acknowledges at once after a pause of 40 ms, and a client
pauses for that long at each server. A caller now clears `TCP_QUICKACK` before each write, so the acknowledgement of a reply can ride on
the next request of a burst. By itself that gave 0.39 such packets per request with three servers, and 6% fewer with twelve, where most come from
Raft streams. The CPU time did not change measurably on loopback. One run each.

A stream acknowledges at a read that finds two segments. Peeking, and discarding the input after the cycle's write, would save by estimate 4% of the
packets for one more system call per read. It was not built.
