# The serial part of one busy directory

## Problem

The target is 150,000 creates/s in one directory while it is listed. Reading requests and writing replies use all cores of the
leader, but entries are applied by one goroutine, which also excludes the listing. That leaves 6.7 µs per create.

A profile of the leader under `bench --workload create-one-dir --clients 2000`, on a loaded machine, gave about 8 µs per create
in `replica.Apply`, a quarter of it for building replies, and 0.25 to 0.35 s in every 4 s for the listing.

## Changes

`BenchmarkApplyCreate` applies 1.5M creates of random names. The versions ran side by side three times, at a load average of 40.

| Change | Effect by itself |
|---|---|
| Entries with more than 64 commands are answered on another goroutine | Replies fell from 22 to 31% of `replica.Apply` to 6 to 11% |
| A session keeps its highest sequence, so a new mutation does not load the stored results | `CheckSession` fell from 19% to 14% of the apply in one profile of the leader. None in the benchmark (3,956 to 4,533 ns, then 4,026 to 4,100), whose sessions stay in the cache. |
| The inode of the directory that changed last is kept decoded | 3,636 to 3,893 ns |
| A page whose heads are all equal skips the two searches of heads | 3,097 to 3,798 ns |

What remains is mostly the two descents of the dentry tree, to check and to insert, and the cache misses of the first.

## Not tried

- A listing from a copy-on-write snapshot would not hold the lock, but each page that a create then changes would be copied.
- Passing the path of the lookup to the insertion would save the second descent. It needs state in the planner's view, which
  readers share.

## Result

Before the last change, the serial part was busy for 44% of the time at 73,000 creates/s, which extrapolates to 166,000/s. The
best run, 92,500/s, shared 16 cores with its clients and with other work. `docs/performance.md` has the figure from an idle machine.
