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

A sync every fifth poll, 2 ms, is the longest that keeps the write p99 under 7 ms. [Unconfirmed hints](unconfirmed-hints.md) made room for it.

`transport/batching` chooses the intervals from the load of the last 100 ms, and is pure. The simulation has no event loop, so it sets a fixed policy: it runs
the pacing of syncs and entries and the spare followers, but neither the polls nor the choice of the policy.

Two changes are for the tail. A read avoids a peer as soon as its oldest unanswered request is older than the other's round trip, and one timeout now ends all
requests to that peer. Before, each timeout raised the next, and a paused follower stalled reads for 80 and then 200 ms. A confirmed read that is ahead of the
apply waits for it, without a ReadIndex round. No read waits for the leader's own sync (`TestReadsDoNotWaitForTheSyncsOfTheLeader`).

## The writer's thread

With `sync.Cond`, the runtime wakes a thread that must steal the writer, and that thread wakes another. The writer now sleeps on a futex. It releases its
processor through `runtime.entersyscallblock`, which it reaches by `go:linkname` as its write already did. That is a dependency on the runtime's internals.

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

## Not kept

- Waking a helper thread at 1 ms of queued work instead of 0.3: 2% less at the studio's load, 2% more saturated.
- Four times larger polls and syncs at saturation: 2.5%, within the error.
- Polls every 700 µs: 8% less CPU than at 500, but a read p99 of 5 ms.
- Reusing the decoded messages. All allocation is 2.5% of the profile, and most of it is inside the library.
