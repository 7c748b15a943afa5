# Background work and the slowest calls

## Problem

Long runs of frame output missed the latency limits in the churn, at rates that short runs carried. I suspected the unlinks, listings and checkpoints.
The main causes were usage reports, the WAL's cleaner and garbage collections, and the first two start only after about a minute.

## Method

A temporary build logged each slow call, and the interval of each kind of background work in all three servers. A *share* is the part of the slowest 1% of writes that overlap that
work. The figure in parentheses is the share of equally long intervals at random times. Work also takes longer on a server that is slow for another reason, so a share is only a lead.

The runs had 3,000 clients and three servers on eight cores, at 55 to 58% of the host's saturated rate. They took 80 to 85 s, with churn from the first third, and the figures cover their second half.
Each is one run. Compare only within a table.

## Usage reports and the cleaner

At 7,956 frames/s, before the [shorter waits](low-latency.md) of the event loop:

| | 59348c03 | With the three changes below |
|---|---|---|
| Writes over 10 ms; reads over 5 ms | 8.4%; 3.3% | 0.54%; 0.15% |
| Write p99; read p99 of the worst window, ms | 15.9; 6.9 | 9.7; 4.0 |
| Server µs per frame in the churn | 752 to 797 | 686 to 707 |
| Rounds of usage reports per second; their share | 95; 55% (39%) | 15; 35% (24%) |
| The cleaner's time per second, over three servers; its share | 232 ms; 73% (15%) | 21 ms; 8% (3%) |
| Syncs and tasks of over 2 ms, per second | 14 and 20 | 1.4 and 2.0 |

The first run lost 5.9 s of CPU time to its host, and the second 0.9 s. The latency was measured only for the three changes together. Their own gains are the counts.

- **[Urgent reports never ended](bugs/urgent-usage-reports-never-end.md).** After 150 s at 10,000 frames/s there were 374 rounds per second instead of 16. I first took their CPU time for the cost of rmdirs.
- **All busy partitions reported at the same tick,** every 8 s, since they had started together. Each now has a phase that follows from its id. The interval is the same.
- **The cleaner read each surviving entry by itself.** The log bypasses the page cache, and the entries of a quiet group are scattered, so by its timing it read most pages of a segment
  from the device one by one, between the commits. It now reads the segment in direct reads of 256 KiB: at most 32. `TestCleanerReadsScatteredEntriesInFewCalls` pins that: at most 7 reads instead of 82.
  A sequential read through the page cache was not built: this disk reads 8 MiB ahead in one go. The cache takes up to 16 MiB while the cleaner runs.

With these changes, the buffers of checkpoints became pooled. They had been 5% of all allocation.

## Collections

Collections remain the largest cause. Each of the three servers marks for 20 to 45 ms every 4 to 6 s, on all its idle processors, and that has a share of 24 to 44% (1 to 3%).
Goroutine stacks, one for each connection, are up to a third of the marking. Most objects were sessions and flows: one for each pair of a client and a partition, and three for each pair of a client and a file system.
Both are now in arrays, which lowered the objects of a young server from 224,000 to 122,000, and the CPU time of a forced collection from 43 to 38 ms.

At 7,272 frames/s, with the shorter waits:

| | Before | **Kept:** arrays | Also up to 768 MiB of garbage |
|---|---|---|---|
| Mean duration of a collection, ms; their count | 34.5; 24 | 25.9; 21 | 30.5; 8 |
| Their share | 42% | 37% | 16% |
| Mean time for which a snapshot locks its partition, ms | 0.6 | 0.1 | 0.4 |
| Write p99, ms: overall; of the worst window in the second half | 9.3; 12.3 | 8.3; 9.7 | 7.8; 9.0 |
| RSS of all servers, GiB | 1.7 | 1.9 | 3.2 |
| CPU time lost to the host, s | 48 | 1.3 | 0.8 |

The first run had a busier host, so the gain in latency is not established.

## Not kept

| Change | Result |
|---|---|
| Up to 768 MiB of garbage | The last column: half a millisecond for 430 MiB per server. |
| An interval between collections of 300 times their CPU time (046bfd28, reverted by 28669071) | At 3,000 frames/s, a collection every 10 to 17 s instead of 5, for 140 MiB per server. At the rates that matter, the garbage is already near its bound of 256 MiB. |
| No collections, to find their whole cost | It was worse: 7.7% of the writes over 10 ms instead of 0.54%. The probable cause is the [first access to each huge page](apply-path.md#what-blocks-a-partition), of about 7 ms. A heap that grows has the same cost once. |
| Write-back of a checkpoint after each 256 KiB; a sync after each 512 KiB | Switched every 2 s for 130 s: 267 and 291 syncs of over 2 ms, against 242. No checkpoint took over 16 ms, and their share was 20% (15%). |

Not built: sessions without pointers, and connections without a goroutine. By the profile they would save at most a sixth and a third of the marking.

## What is not a cause

- **Unlinks.** One costs a replica about 12 µs, against 10 for the other mutations. The churn now adds about a tenth to the CPU time, and a fifth under the shorter waits.
- **The trash.** Before these changes, a run with `--trash` took 683 to 719 µs per frame in the churn, and one without it 701 to 714. It was not repeated, and no run reached the trash's budget.
- **Cluster version 4.** [It seemed to cost 1 to 7%](cost-of-version-4.md). In one saturated pair on a shared machine, 28669071 took 371 µs per frame and 65ef5a25 took 416. Their profiles differed by
  1.1 points in page faults, by 1.4 in reads, and by under 1 in apply. So I found no cost to remove.

The longest run took 260 s and reached 136 groups, so hundreds of partitions and checkpoints of many megabytes were not examined.
