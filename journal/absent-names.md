# Absent names on a search path

## Problem

When a job starts, every node looks for the same modules and plug-ins along one search path, and nearly every answer is
ENOENT. A directory has one leader, so all of it lands on one server. The workload `probe` models this: a task stats an
absent name in each of 8 directories of 1,000 files, and then one file that exists.

## Candidates

**Follower reads** (commit 70bcdd4, reverted by 181d151). Each client sends its lookups to one replica. A follower batches
its reads behind one barrier at the leader, waits until it has applied the leader's index, and answers without grants.

**Leasing the whole directory.** The first plan leased the listing. But a client needs only to know what is absent, and a
superset of the names is enough for that. So the lease covers a Bloom filter, at 12 bits per name. Names that exist, and one
absent name in 200, still go to the server. An unlink, or a change of a file, needs no revocation.

## Measurements

`bench --local --workload probe --server-count 6 --open-partitions 1 --clients 3000 --rate 3000 --duration 10s`, so all
directories are in the root's partition, which has five replicas. Three alternating runs at a load average near 100:
counts are reliable, times indicative.

| Design | Requests per task | Server CPU per task, µs | Requests to the busiest server per task | Median stat, ms (first run) |
|---|---|---|---|---|
| Leader only (`--disable-name-filters`) | 9.0, 9.0, 9.0 | 256, 253, 242 | 9.0, 9.0, 9.0 | 0.8 |
| Follower reads | 10.0, 10.9, 10.5 | 438, 765, 602 | 3.1, 4.0, 3.4 | 3.2 |
| Name filters | 2.4, 2.3, 2.3 | 166, 188, 183 | 1.4, 1.4, 1.4 | 0.002 |
| Name filters, after the fix below; a later series | 1.5, 2.4, 1.6 | 82, 112, 81 | 1.5, 2.1, 1.6 | 0.002 |

In the later series, the leader alone fell behind in two runs of three, at 241, 217 and 183 µs. The floor is one request
per task, for the file that exists. The rest is renewals, and the first request of each client to each directory, of which
the 1 s warm-up covers only two thirds.

The first runs with filters had 2.3 requests per task, and a rerun showed a change of leader. The burst ended when the caches were full, so
the server's average load exceeded the current load of its only partition. The balancer took the difference for other
partitions and moved the leader, which revoked every filter. It now scales a partition's load to its server's average. One
of the later runs still changed its leader; the cause was not found, and the machine was starved.

## Decision

**Name filters, on by default.** Follower reads spread the requests, but at 1.7 to 3 times the CPU and with one more
round trip, and they can never divide the load by more than the replica count.

The price is that a new name in a filtered directory waits for a revocation: one round trip normally, and 5 s after a failover or
if a holder is silent. Three rules confine that to directories that are rarely changed:

- The filter is in the replicated state. A new leader therefore knows which directories may be leased, and no other create waits.
- A directory gets one only if it has been unchanged for a minute and has 64 misses within a second. An active output directory
  never does. The first new name drops it.
- A partition drops its filters after 5 minutes. Those that are still in demand come back.

The thresholds are guesses, and were not tuned. A node that polls an idle directory 64 times a second for a first frame, and is then
cut off, delays that frame by 5 s. `--disable-name-filters` is for sites where that matters.

## Safety

The invariant: a directory with a filter has no name outside it, and no intent that would add one. A prepare drops the
filter, since its resolve cannot wait for leases; and no filter is built while an entry is locked. A filter outlives an rmdir,
where the server says ENOENT to every caller, so the cache never answers EACCES from one.

In half of the simulation's seeds every miss builds a filter, and the history workload has an action that probes a name, adds it
through any client and probes again. 500 seeds passed. Planted bugs, 20 seeds each:

| Bug | Failed seeds |
|---|---|
| A new name revokes nothing | 7 |
| The grant is recorded under the missed name | 7 |
| A checkpoint loses the filters | 5 |
| A filter is built despite a pending intent | 0; `TestDirectoryWithAPendingNameGetsNoFilter` was added, and fails |
