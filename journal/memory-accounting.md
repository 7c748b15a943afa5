# Memory by use

## Problem

Every reaction to memory followed one number, the resident size: a purge of 1/64 of each trash per tick from 75%, and of all of it from 90%. The trash is on by default, so any
long churn left each server at 75%. An independent tester showed that from there a dump, a restart, a repair, an `rm -r` or reads of snapshots emptied the trash of every file system, and gave `ENOSPC`.
The purge followed a number that it did not control: a cut keeps the purged pages, and views of snapshots had no bound at all.

## Measuring

| Option | Result |
|---|---|
| Counters of bytes in `writeRow` | Not built: work for each row, and nominal sizes are about 15% below the pages. |
| The page counts that the trees already have, summed per entry | Not built: 27 trees are 20 cache lines. |
| The same, summed by the tick for the replicas that have changed | Chosen. Applying an entry costs one atomic load, and a command nothing. |
| An owner in each page, for the pages that only copies keep | Not built. The allocator's total less the replicas' trees gives their sum exactly, for cuts, checkpoints, exports and installations alike. |

The values and extents of a removed inode stay in their tables. Counting them would add a search to each unlink, and a scan to each load. A share by the count of inodes fails
when a few removed files have large values: they count as live, and are never purged. So a replica samples 128 keys of each such table, weighted by bytes, every 5 s or after a change by 1/64.

## The budget of the trash

A fixed mark for all rows, such as 60%, leaves no trash at the 60% of live data that the sizing allows. So the trash gets two thirds of what the other rows leave of 80% less the buffers' reserve. The third
is room for a repair and for cuts. The 10% up to the end of growth is a constant for the Go heap: a measured heap grows by tens of MiB while a replica catches up, which would purge.
The resident size remains as a guard. Above 85% without transient uses, the trash shrinks by the excess alone.

The first soak on processes still gave `ENOSPC` for 0.5 s, at its eighth restart and on overloaded cores. The returning server had 127 MB of heap while it caught up. Its resident size was 82% of the limit, but with the
reserve of 64 MiB it counted as 96%: the buffers counted twice. A server with that much trash may now use up half of the reserve, and purges for it only after 10 s.

## Who purges what

A follower can be the full server, and a flag in the heartbeat says neither how much nor whose. A level of bytes per partition would fit there, but favours a file system with many partitions, and
cuts old and new partitions to the same size. Since a follower has the same rows, each server selects the rows itself and sends their last sequence to the leader. That request is idempotent, so
a delay or three servers that ask at once purge nothing more. The flag remains below cluster version 4.

The selection first took steps of 1/64 of the excess from the replica with the oldest first row. A step then crossed a gap in time, and took recent removals with old ones; the test showed 7 to 11 rows missing from
batches far newer than the cutoff. Steps are now ordered by their last row.

A replica that has not reached its leader's log may hold trash that the others have purged. Its trash counts for the guard, but not for the budget, and snapshots that add bytes wait 10 s for it to shrink.
With that trash fully in the guard, a restart still cost 7 to 17% of the trash in two runs, so up to 5% of the limit is exempt.

One command purges 1,024 rows, and an `rm -r` outran that. A larger command would change the log's semantics, and block a partition for over 100 ms even when nothing presses. A commit now has up to 4 commands for the backlog, and
one for each 341 rows that have entered since the last.

## Views of snapshots

| Option | Result |
|---|---|
| Read through the undo rows, without a fork | Not built: up to 256 searches for each row, merged cursors for listings, values and extents, and an overlay for intents. |
| Reserve an estimate before the build | Not built: the bound is the size of the tables, which would refuse a small view of a large partition for ever. |
| One builder, which reserves the pages that it has copied every 64 rows, and evicts | Within the limit: 348 MiB of 512 instead of over 3 GiB. But each of 64 views of 600,000 removed files was built in full, and only 36 reads succeeded within 30 s. |
| The same, with each 16th snapshot as a base from which earlier ones are forked | Chosen: 64 of 64 in 5 s, with no visible growth. A base is built only when a second snapshot of the replica is read. |

The times are from a busy machine.

## The soak

`TestMemorySoak` then passed 21 minutes with four servers of 384 MiB, on four cores that other tests shared: 7.5 million files, and nine rounds of a dump, `fsck`, `rm -r` of a quarter, reads of 256 snapshots,
a restore, a restart and a repair. The highest resident size was 307 MiB, and no call failed. It reads each process's peak instead of using cgroups. Only its short form loses a zone of two servers.

That short form at first read one heartbeat 1.5 s after the churn, and failed 2 of 24 runs. A follower applies a purge up to 300 ms late, and the heartbeat was a second old. It now waits for the budget.

### In cgroups

The soak now has six servers in three zones, each in a memory cgroup of 384 MiB from which it takes its limit. The only setting is a partition size of 24 MiB, in proportion to that limit. Every eighth file has an
extent, though no object on the storage, and `gc` runs every 10 s, as a writable mount would. A server is down for 10 s in a restart, a zone for 40 s, and a server until its repair has ended.
The reports are sampled every 250 ms. A zone that a round does not interrupt has one replica of each partition, so its trash is what can be restored.

It passed 23 minutes on four cores, most of them shared with other tests: 18.8 million files, about 20 times what the trash holds, and seven rounds. No server was killed, and no call failed. The worst of the rounds:

| Event | Trash kept, of that at its start | Transient MiB of one server |
|---|---|---|
| Dump; `fsck`; `rm -r` of a quarter | 99% each | 22 |
| Reads of 256 snapshots | 99% | 54 |
| Restore of that quarter, which becomes live data | 95% | 54 |
| Restart | 96% | 73 |
| Loss and return of a zone | 93% | 114 |
| Repair, in which one server takes all replicas of its zone | 56%, with the fullest server never below 86% of its budget | 51 |
| Return after the repair | 98% | 73 |

The highest resident size was 312 MiB. Live rows grew from about 26 to 44 MiB per server as the rate rose. That is no leak: purged files with contents stay for two minutes.
In a further run of one round, the live rows of all servers rose from 168 to 276 MiB, and were back at 166 MiB 2.5 minutes after the churn had stopped.

Four earlier runs did not finish. One had a wrong check: it required a full trash after replicas had moved to an empty server. One read the peak of a killed server, and two were stopped for newer code. One of those, before the
[fix of the purge](bugs/repair-purges-too-much.md) and on overloaded cores, lost about 30% of the trash at the return of a zone, with a peak of 327 MiB. The trash of the returning servers hid that from the check, which therefore now
reads the other zone.

## What the limit still refuses

Four behaviours were listed as open bugs. Two had a part that the limit does not require, which is fixed: a full server [emptied the trash](bugs/full-server-empties-trash.md), and
[ended dumps that kept no page](bugs/dump-fails-at-memory-limit.md). The rest follows from three requirements: a replica holds its whole partition in memory, every voter gets every entry, and no server passes its limit.

| Behaviour | Why these requirements cause it | Why only live data or a held cut causes it |
|---|---|---|
| The trash is shorter than its retention | Removals have no bound, and the memory has. The alternative is to refuse removals. | The budget depends on live and undo rows alone, apart from the guard and an arriving replica. |
| A full follower makes creates fail | It must store each create. It could stop following instead, but a replica that cannot hold the state never catches up. The partition would have two copies, and stop at the next fault, deletions included. A create in another partition still adds its dentry here. | The state leaves out transient uses up to 96%, and the trash is purged first. The managers move replicas away from 80%. With a server that has room, creates resume within 15 s. |
| A voter without the memory for a snapshot stops a partition that has lost another voter | A commit needs that voter, which cannot hold the state. Nor can a purge or a change of members commit. Taking the snapshot gets the server killed, with all its other partitions. | It first evicts views and cuts, purges the trash of its other partitions, and may use the whole limit. While the partition has a majority, the managers replace it after the repair delay. |
| A dump fails if its servers reach the limit | A cut needs the old version of each changed page, and the changes have no bound. One of the cut, the changes or the limit must end, and a dump may fail no call. | It fails only if every replica of a partition has dropped its cut, at 95% or more. |

A design that keeps cuts or the trash on disk would relax the first requirement, and a follower that stops following the second. Neither was built. So this table does not prove that no fix exists,
and its last three rows remain known issues.

## Cost

- On a server with little live data the trash is smaller: 135 MiB of nominal size under a limit of 384 MiB, where it had 141 to 152. With the live data of the sizing, it is about equal by calculation.
- Views are built one at a time, so the first read of a small partition can wait for that of a large one.
- At 95%, changes of files that a snapshot shares fail.

## Not solved

- Names and inodes still leave separately, since they are in different partitions.
- Catching up by the log reserves nothing. The log that a leader retains bounds it.
