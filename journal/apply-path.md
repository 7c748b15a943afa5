# One search per tree and mutation

All figures were taken at a load average of 60 to 160, with the versions running side by side. They are CPU times and
indicative only: repeats differ by up to 50%, so a gain below about 20% is not established by its row.

## Problem

Every mutation is applied on three replicas. In a profile of frame output, applying took 9.6% of the servers' CPU time and
reads in the tables 6.5%, with `Tree.Get` alone at 6.3%. In a profile of `CreateBatch`, applying took 51%. A rename searched
its trees about a dozen times for four keys: the planner, the lease check and each step all began at the root.

## What each change gained

`go test ./internal/partition -run '^$' -bench Frames -benchtime 1x`, in µs per call and replica. Each row is the median of three
runs beside its predecessor. "Interleaved" has 3,000 clients in 64 directories at once; "batched" has one client with 2,000
mutations in flight.

| Change | Workload | Create | Set size | Rename | Unlink |
|---|---|---|---|---|---|
| No lease check for a plan without a directory | interleaved | 2.7 → 3.0 | 1.7 → 2.1 | 5.1 → 3.6 | 3.7 → 3.3 |
| The writer remembers two leaves and the parent's inode, overwrites in place, and tries fewer merges | interleaved | 3.0 → 2.5 | 2.1 → 1.7 | 3.6 → 3.2 | 3.3 → 2.2 |
| It also remembers the positions of two keys | interleaved | 2.1 → 2.0 | 1.7 → 1.7 | 2.3 → 2.6 | 1.8 → 1.5 |
| | batched | 2.4 → 2.1 | 2.1 → 1.5 | 2.9 → 2.1 | 1.8 → 2.2 |
| Results are found by offset and slide within one array | batched | 2.1 → 1.2 | 1.5 → 1.0 | 2.1 → 1.8 | 2.2 → 1.2 |
| All of them | interleaved | 3.0 → 2.3 | 2.0 → 1.6 | 4.2 → 2.7 | 2.9 → 1.6 |
| | batched | 2.4 → 1.2 | 2.3 → 1.4 | 3.7 → 1.9 | 2.9 → 1.7 |

The positions of keys are within the noise. They stay because searches were still 40% of a profile without them, and they remove
about half of those. The lock table now tests an inode before it hashes a name. That took 4% of the servers' time in a batch
beside mkdirs; this benchmark has no intents, so it was not timed by itself.

A frame has two mutations, or three with churn, so this should save 5 to 10 µs of its 500. That is computed, not measured: the
remainder of a mutation in a server is cache misses, which a second search did not have.

A finger needs no copy of its bounds. It has their first 8 bytes, and where those equal the key's, an entry of the leaf on
that side of the key proves the bound.

## Listings

Names are in another order than inode numbers, so a listing of 200 entries made 200 searches, each prefetching a whole leaf.

| µs per listing, three runs | Inodes adjacent | Inodes 64 apart |
|---|---|---|
| A seek per entry | 38 to 53 | 53 to 57 |
| Sorted by number, with one cursor (not kept) | 19 to 20 | 67 to 88 |
| **Sorted, in groups of 16 that prefetch only their blocks** | 26 to 29 | 44 to 48 |

Sorting alone was the first guess. It is best for a directory that one client filled, but a render farm fills many at once, and
then each leaf is a miss that nothing overlaps. With `rangefs bench --workload list`, the server's time per listing went from
143 to 116 and 133 µs in two runs; the rest is the transport.

## What blocks a partition

A build that logged the thread's CPU time of each apply and snapshot ran 24 s of frames from 1,500 clients.

| Suspect | Result |
|---|---|
| The snapshot for a checkpoint, which copies the sessions | 57 of them; the longest took 1.4 ms, and the 20th longest 0.5 ms |
| Churn: merges of pages, rmdir, returning memory | No apply above 0.7 ms in the last third |
| The first access to a huge page | Six applies of 5.5 to 15.5 ms, with one to five commands each |

The cause of the last is inferred from a separate program, in which touching a new huge page took 5.8 to 7.6 ms, or 0.1 to 0.3 ms
for memory that the virtual machine had used recently. A server needs one per 29,000 files, and so did it with the partition
locked. `btree.ReservePages` now keeps up to 4 MiB resident from the maintenance timer. The build above had it only from 4 MiB of
trees on, which that run barely reached, so it now starts earlier. Its effect on the p99 was not measured.

So the state machine does not explain why the write p99 is worst during churn. Churn adds half as many commits again, mostly in
partitions that were idle; that guess was not tested.

## Can the tests fail?

The model test of the tree failed with each planted bug: positions kept after a splice, and fingers kept across a snapshot.
