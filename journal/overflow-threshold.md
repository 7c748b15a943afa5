# When inodes overflow

## Problem

A sealed partition still takes the files of its own directories. At some size their inodes should go elsewhere, to bound its
checkpoint, its snapshot and its restart. The first design chose four times the threshold, which is 4M inodes or 1 GiB.

## Measurement

One directory of 3M files, with overflow from 1.2M on and with none, after overflow creates were batched
(`transaction-batching.md`). The two ran side by side, once, at a load average of about 140, so the wall times are indicative.
CPU times are those of all daemons, per file.

| | Overflow at 40% | None |
|---|---|---|
| Checkpoint of the directory's partition | 94 MiB | 134 MiB |
| RSS per file and replica | 89 B | 87 B |
| Create, in the last half | 47.6 µs | 21.2 µs |
| `rm -r`, mean of all files | 44.5 µs | 20.4 µs |
| `du`: servers, client | 0.55, 1.58 µs | 0.41, 0.97 µs |
| `fsck`: client | 1.51 µs | 0.54 µs |
| `StatBatch` of the newest files | 2.7 µs | 2.8 µs |
| Restart of a server | 5.3 s | 2.7 s |

A single stat of an overflowed file is two requests instead of one, and fails if either partition is down.

Moving 60% of the inodes made the partition 30% smaller: the dentries are half of it, and they cannot move. It does not
relieve the leader either, which now plans each create and applies a larger command. The expectation had been that overflow
trades some speed for a bounded partition. It bounds nothing; it halves the slope.

## Decision

Overflow pays only where inodes are large, with layouts or extended attributes, and the limit in bytes covers that. So that limit
stays at four times its threshold, 1 GiB, which is about 12M plain files, and the limit in inodes rises to 16 times. Factors
between 4 and 16 were not measured; the costs above are per file and do not depend on the factor.

With it, one directory of 10M files stays in one partition: 21 to 23 µs per create throughout, 64 B of RSS per file, a checkpoint
of 441 MiB, and a restart in 4.2 s with 3.1 s of CPU, on the same loaded machine.

The factor is the manager's `--overflow-factor`, and reaches a partition in its assignment. A new constant would have changed the
replay of existing logs, and would have made the simulation's small partitions overflow less often; `internal/testcluster` keeps 4.
