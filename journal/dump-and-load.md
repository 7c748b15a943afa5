# Dump and load

## Problem

A dump must outlive releases, stream in bounded memory, and restore with the same inode numbers at 1M files/s. A failed load must
leave nothing. The cut is in [consistent-cut.md](consistent-cut.md).

## What is in the file

| Option | Verdict |
|---|---|
| Checkpoints, as `fsck` downloads them | Not built. It ties every backup to the page layout, and the command must hold a whole partition to resolve its intents. One directory can make a partition arbitrarily large. |
| One protobuf or JSON message per file | Not built. It needs a join of dentries and inodes across partitions, or gains nothing over records. |
| **Logical records, encoded by the servers** | Chosen: 44 bytes per file with the benchmark's names. The server forks its snapshot, applies the committed intents to the fork, and streams it. The command only checksums and copies. |

Each checksum covers the whole file before it, so lost or reordered frames are found without sequence numbers. There is no
compression; a pipe provides it.

Chunks are equal on all replicas, so a dump continues elsewhere by skipping what it has. The first version only counted the skipped
chunks. During an upgrade two releases could divide them differently, so it now compares their hashes.

## How it is loaded

| Option | Verdict |
|---|---|
| Replay creates through the client | Not built. It cannot choose inode numbers or change times, and the tree is visible while it grows. |
| Install a snapshot on each replica | Not built. It would save the WAL write, but needs a second way to start a group, with its own failures. |
| **Chunks through each partition's log** | Chosen. Durability, failover, repair and back-pressure are those of any mutation. |

A chunk is a set of puts, so repeating it is harmless and needs no session. The summary of a range checks the counts, sets the allocation
cursor and closes the partition to chunks; otherwise a delayed duplicate could overwrite a later mutation. The cursor comes from the
dump and not from the highest inode, because the last numbers issued may have been deleted. A planted bug that ignores it fails the test.

The managers keep the file system invisible, and give its partitions the ranges of the dump. The command renews the load every 2 s. The
deadline is soft state of the leader, so a renewal costs no commit and a failover only extends it.

## Speed

10,446,521 files in 192 partitions, 461 MB. Five servers and the command on 16 cores that other work saturated (load average 98 to
127), so wall times are indicative only. The two variants alternated.

| Ranges in parallel, pending chunks | Dump, s | Load, s | Peak RSS of load |
|---|---|---|---|
| 8, 64 | 1.72, 1.70, 1.29 | 14.5, 10.0, 8.7 | 50 MiB |
| **16, 256** | 1.43, 1.07, 1.32 | 7.8, 5.9, 7.6 | 115 MiB |

The first guess, 8 and 64, missed the target at 0.7M to 1.2M files/s. A range has one chunk in flight, so that pages fill in key
order, and the rate is ranges times chunk size per commit latency. The two parameters were not varied separately. At a load average of
157 to 179 the first variant took 1.8 to 4.6 s to dump and 11.3 to 14.6 s to load.

A dump costs the servers 0.22 µs of CPU per file and the command 0.13 µs. A load costs the servers 4.2 µs per file for three replicas,
WAL and checkpoints included, which installing snapshots would reduce. A dump with a single partition was not measured.
