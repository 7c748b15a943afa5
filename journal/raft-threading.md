# Which goroutine runs a Raft group

## Problem

At studio load almost nothing batches, so a commit costs what its wake-ups and system calls cost. Under a burst one
group must take more than 150,000 commands per second. A server has up to 60,000 groups, which rules out a goroutine or
a timer for each.

## Decision

A group has an inbox and an owner flag. Whoever posts work to an unowned group runs it: the caller of `Propose`, the
connection's reader, or the WAL's completion goroutine. Anyone else only appends to the inbox. Network writes are
deferred to the end of the goroutine's burst, so each peer is flushed once.

Inline work delays the other groups of that connection or sync. So a group moves to a fixed worker pool after 3 rounds,
when it has over 8 KiB to apply, or when its last apply took over 1 ms. These three limits were not tuned.

Slow operations (loading, installing a snapshot, administrative calls) take the same ownership and run on their own
goroutine. The library's append and apply "threads" are therefore never concurrent, and a snapshot needs no fence.

- A `MsgApp` that only advances the commit index waits for the next write to its peer, and is not acknowledged. A commit
  costs four network writes and one sync per replica (`TestCommitCostsFourNetworkWrites`).
- A change of only the commit index is not written to the WAL.
- Both directions share one connection, so that TCP acknowledgements can travel with responses. Not measured against
  two connections. The price is a tie-break for simultaneous dials.
- At most 3 entries are uncommitted. Later commands share the next entry.

## Measurements

`BenchmarkRaftRound`: three replicas in one process, loopback TCP, a real disk, 64-byte commands, `-cpu 4`. Variants ran
alternately, three times. The virtual machine was shared, with a load average that rose from about 10 to 47 on 32 cores,
so the figures are indicative only. CPU is the sum of all three replicas.

One command at a time:

| Variant | CPU per commit (µs) | Latency (µs) |
|---|---|---|
| Inline (chosen) | 904, 773, 1326 | 809, 652, 2358 |
| Every round on the worker pool | 1285, 1189, 1304 | 1592, 1151, 2104 |
| Inline, commit-only appends sent at once and acknowledged | 1113, 1009, 1408 | 1167, 907, 2404 |

Inline saved 30% and 35% of the CPU in the first two runs, and nothing in the third, on the busiest machine. Deferring
commit-only appends saved 19%, 23% and 6%.

64 commands at a time, in one group:

| Uncommitted entries | Commands per entry | CPU per command (µs) | Time per command (µs) |
|---|---|---|---|
| 1 | 32 | 24, 49, 44 | 19, 71, 71 |
| 2 | 19 | 37, 57, 60 | 21, 63, 77 |
| 3 (chosen) | 14 | 37, 67, 70 | 20, 64, 70 |
| 16 | 3.5 | 55, 73, 78 | 28, 73, 75 |

A limit of 1 is the cheapest at equal throughput. It was not chosen because the second of two nearly simultaneous
commands would wait a whole round. That latency was not measured; the limit deserves a test with open-loop arrivals.

With 1,024 commands at a time, one group committed 439,000, 195,000 and 249,000 commands per second, about 210 per entry.

## What remains

With 64 groups and no batching, a profile showed 32% of the CPU in system calls and 35% in running groups. A commit
makes about 190 allocations on three replicas, of which about 85% are inside the Raft library: v3.7.0 allocates every
field of a message separately. Removing those needs a fork.

## What failed

Naming the protobuf file `raft.proto` makes every binary panic at start, because the library registers that name.
