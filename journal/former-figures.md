# Figures of former builds

Apart from the two sections that name a71786e and 1bb32ed in their headings, this is docs/performance.md as it stood at commit b6d5a7d. "This release" in its first table is that commit; the other sections
describe d5f92b9 or earlier builds. No figure describes the current code. The reports of the runs on separate machines are in `test/scale/reports/first-release`.

All figures are with three replicas, fsync and linearizable reads. [benchmark.md](../docs/benchmark.md) defines the workloads.
Unless a section says otherwise, the machine is a virtual one with 32 AMD EPYC cores, 128 GiB and a virtio disk, on
loopback, with Go 1.26. Its host is shared: the same run varies by 20% in CPU time, and by much more in tail latency.
Server CPU counts all replicas, the managers, kernel time and garbage collection.

## Frame output

Three alternating runs of this release and of commit 1bb32ed, each with the defaults of its client; the latter therefore needs
`--disable-path-cache --disable-shared-polling`. No run had an error or a wrong answer.

| | This release | 1bb32ed | Ratio of the medians | Goal |
|---|---|---|---|---|
| Saturated: server µs per frame | 587 to 613 | 1,419 to 1,533 | 0.424 | 0.25, **missed** |
| Saturated: frames/s | 9,145 to 9,695 | 4,968 to 5,326 | 1.76 | |
| The studio's load per server: server µs per frame | 1,718 to 1,817 | 3,114 to 3,156 | 0.56 | 0.40, **missed** |
| There: read p99; write p99 (ms) | 3.8 to 4.0; 8.1 to 8.2 | 22 to 27; 25 to 31 | | 3; 7, **missed** |
| Requests per frame | 12.8 to 12.9 | 33 to 39 | | 13 |

```sh
rangefs bench --local --server-count 3 --server-cpus 0-7 --client-cpus 8-31 --clients 3000 --rate 0 --duration 12s
rangefs bench --local --server-count 12 --server-cpus 0-15 --client-cpus 16-31 --clients 1000 --rate 4500 --duration 12s
```

**The other sections below have not been measured again.** Unless a figure says otherwise, it describes commit d5f92b9, whose leader leases, path leases,
name filters and shared polling no longer exist. Calls through a [mount](../docs/mount.md) are several times slower than they were then.

## Frame output of a71786e

Three alternating runs of each build, with the seeds 1, 2 and 3; "this release" is commit a71786e. The baselines are commit 1bb32ed, and d5f92b9, whose reads rely on leases and so on clocks.
Both ran with `--disable-shared-polling`, and 1bb32ed with `--disable-path-cache`, which are the defaults of their clients. No run had an error or a wrong answer.
Ratios are those of the medians to 1bb32ed.

| | This release | 1bb32ed | d5f92b9 | Ratio | Goal |
|---|---|---|---|---|---|
| Saturated: server µs per frame | 421 to 489 | 1,409 to 1,574 | 375 to 444 | 0.29 | 0.25, **missed** |
| Saturated: frames/s | 15,077 to 17,124 | 4,793 to 5,213 | 17,498 to 20,532 | 3.4 | |
| The studio's load per server: server µs per frame | 1,386 to 1,411 | 3,143 to 3,166 | 1,413 to 1,547 | 0.44 | 0.40, **missed** |
| There: read p99 of the worst window, ms | 2.8 | 30 to 35 | 1.7 | | 3 |
| There: write p99 of the worst window, ms | 5.8 to 6.3 | 35 to 84 | 5.1 to 5.8 | | 7 |

| One run each: server µs per frame | This release | 1bb32ed | Ratio | Goal |
|---|---|---|---|---|
| Saturated, with `--tls` | 558 | 1,822 | 0.31 | 0.25, **missed** |
| The studio's load, with `--tls` | 1,588 | 3,175 | 0.50 | 0.40, **missed** |
| Saturated, on 12 servers with 12 cores | 611 | 2,070 | 0.30 | 0.25, **missed** |

The goal of 2,000 frames/s per server core for ten minutes is **missed**: that is about the saturated rate. Short runs meet the limits at 1,000 per core.
The one run of ten minutes, at 875, met them until the churn began and missed them in that last third. The highest rate that holds throughout is not known. One run each:

| Frames/s | Server cores | Per core | Duration | Worst window: read p99; write p99 (limits 5; 10 ms) |
|---|---|---|---|---|
| 8,000 | 8 | 1,000 | 12 s | 4.0; 9.2 |
| 7,000 | 8 | 875 | 12 s | 4.0; 8.5 |
| 7,000 | 8 | 875 | 10 minutes | 7.0; 16.1, **missed**. Before the churn, the table's rows of 50 s had at most 3.7; 9.0. |
| 14,000 | 16 | 875 | 15 s | 4.6; 10.2, **missed** |

The ten minutes had no error or wrong answer, a longest call of 54 ms, and a mkdir p99 of 22 ms, which misses its limit of 20.

## Comparisons with 1bb32ed

[docs/performance.md](../docs/performance.md#creates) has the commands and the workloads. Creates: three runs of a71786e on three servers, and one of 1bb32ed.

| | a71786e | 1bb32ed | Goal |
|---|---|---|---|
| One create on an idle cluster, median | 0.61 to 0.70 ms | | 0.9 ms |
| Creates/s in one directory, while it is listed | 146,000 to 161,000 | 39,000 | 170,000, **missed** |

Saturated, in one run of 3 s each:

| Workload | Per second | Server µs each | 1bb32ed: µs each | Ratio |
|---|---|---|---|---|
| `create` | 139,000 | 52 | 140 | 0.37 |
| `rename`, within a directory | 125,000 | 58 | 154 | 0.38 |
| `mkdir` | 68,000 | 106 | 203 | 0.52 |

The mount: three alternating runs each of d5f27755 and 1bb32ed, on one otherwise idle machine. The frames of 1bb32ed are from an earlier series, and its `ls -l` read no ACLs.

| | 1bb32ed | Default | `cache-timeout=1s` | Goal |
|---|---|---|---|---|
| Frames/s | 12.9 to 14.2 | 112 to 123 | 473 to 550 | 352, **missed**; 704 with the option, **missed** |
| Server requests; FUSE requests per frame | 1,160; about 1,090 | 77; 378 | 13; 15 | 80 server requests, met |
| `stat` at depth 8, 150 times, ms each | 6.2 to 6.7 | 0.86 to 1.03 | 0.01 | |
| Python start with 178 modules, s | 3.8 to 4.0 | 1.07 to 3.20 | 0.33 to 0.47 | |
| `ls -l` of 1,000 files, s | 0.94 to 1.00 | 0.88 to 1.21 | 0.03 to 0.04 | |
| `tar x` of 250 files, s | 2.9 to 3.3 | 1.3 to 1.7 | 0.84 to 0.98 | |
| `git status` there, s | 1.14 to 1.35 | 0.37 to 0.65 | 0.06 to 0.08 | |
| `find`; `du`; `rm -r` there, median s | 0.19; 0.44; 0.85 | 0.12; 0.24; 0.59 | 0.05; 0.05; 0.54 | |
| Geometric mean of those eight speed-ups, from medians | 1 | 2.2 | | 6, **missed** |
| `rsync -a` of the C++ headers, s; again | 5.8 to 6.5; 0.42 to 0.47 | 4.6 to 5.3; 0.23 to 0.25 | | |
| `g++` with those headers, s | 1.70 to 1.82 | 0.74 to 0.85 | | |
| Eight ImageMagick conversions of an HD image, s | 5.9 to 6.7 | 1.8 to 2.1 | | |

| Through a mount | d5f27755 | 1bb32ed | Goal |
|---|---|---|---|
| Writes of 1 MiB, MB/s | 826 to 983 | 143 to 229 | 70% of the disk, 1,540: **missed** |
| Reads of 1 MiB, MB/s | 1,123 to 1,632 | 724 to 893 | 70% of the disk, 1,960: **missed** |
| Writes of 4 KiB, MB/s | 51 to 57 | 7.8 to 9.3 | 10 times, **missed** |
| Sequential reads of 4 KiB per s | 10,600 to 14,600 | 13,100 to 15,900 | 267,000, **missed** |
| The same with [`cache-reads`](../docs/mount.md#cache-reads) | 138,000 to 193,000 | | **missed** |
| New files of 4 KiB per s | 181 to 200 | 142 to 183 | |

## Targets on one machine

Ranges cover three runs. The first column is from a machine with the highest CPU weight on its host, and almost no steal time. The second is
from one of the same type on a busy host, with up to 58 s of steal time in a run. The rooflines are sums of the costs of an echo, a Raft round and a sync.

| Measure | Quiet host | Busy host | Target | | Roofline |
|---|---|---|---|---|---|
| Frames/s within the latency limits, 16 server cores, 10 minutes | 18,000 in one of three runs; 20,000 in 47 to 54 of 60 windows | 20,000 in 16 windows (one run) | 20,000 | **missed** | |
| Server CPU per frame, saturated | 262 to 337 µs | 341 to 410 µs | 400 | met when quiet | 305 |
| The same with `--disable-shared-polling` | 389 to 399 µs | 418 to 440 µs | | | |
| Server CPU per create, saturated | 41 to 47 µs | 53 to 77 µs | 50 | met when quiet | 35 |
| Server CPU per stat, saturated | 13.6 to 14.0 µs | 14 to 19 µs | 25 | met | 21 |
| Creates/s in one directory for 10 s, while it is listed | 166,000 to 179,000 | 110,000 to 143,000 | 150,000 | met when quiet | about 250,000 |
| One create on an idle cluster: 200 per second, median | 0.86 to 0.94 ms | 1.6 to 1.9 ms | 1.2 | met when quiet | 0.7 |
| The same, one after another, mean | 0.63 to 0.67 ms | | | | |
| RSS per file and replica at 10M files; after churn (one run) | | 72 B; 76 B | 128 | met | 69 |
| Restart of a server with 15M files, from the page cache | | 1.6 s | 5 | met | about 1 |

On loopback, a server pays for waking the client that it answers. The clients of one `bench` process share a polling loop, which
avoids most of that ([journal](reply-wake-ups.md)); the second row for frames is without it. Between machines no server
pays that cost. A create at 200 per second finds every virtual CPU halted, and waits for the host at each of its thread wake-ups.
On the busy host CubeFS, with no sync and no pause between creates, took 1.2 to 1.4 ms.

```sh
# Saturated: three servers on 8 cores. Add --workload for the other operations.
rangefs bench --local --server-count 3 --server-cpus 0-7 --client-cpus 8-31 --clients 3000 --rate 0 --duration 15s
rangefs bench --local --server-count 3 --server-cpus 16-31 --client-cpus 0-15 --clients 3000 --rate 20000 --duration 10m
rangefs bench --local --server-count 3 --server-cpus 16-31 --client-cpus 0-15 --clients 3000 --rate 0 --duration 10s --workload create-one-dir
rangefs bench --local --server-count 3 --clients 1 --file-systems 1 --rate 200 --duration 3s --workload create
go test ./test/operations -run '^$' -bench 'LargeTree|LargeDirectory' -benchtime 1x -file-count 10000000   # RSS, restart
go test ./internal/transport/rpc ./internal/replication/wal ./internal/replication/multiraft -run '^$' -bench 'Echo|Commit|RaftRound'         # building blocks
```

### Ten minutes at a fixed rate

Three servers on 16 cores, which include the one that handles the disk's interrupts, and 3,000 clients on the other 16. Every run kept its rate, with
no error and no wrong answer. The limits are a p99 of 10 ms for writes and 5 ms for reads in each of the 60 windows, and 20 ms for mkdir.

| Frames/s | Windows within the limits | Worst write p99, read p99 (ms) | Write p99 over the run | Mkdir p99 | Server µs per frame | Steal time |
|---|---|---|---|---|---|---|
| 18,000 | 60 | 9.7, 2.4 | 7.8 | 14 | 612 | 7 s |
| 18,000 | 59 | 10.2, 2.4 | 7.7 | 14 | 607 | 6 s |
| 18,000 | 59 | 10.5, 2.6 | 7.7 | 13 | 597 | 6 s |
| 20,000 | 54 | 11.0, 2.8 | 8.4 | 15 | 571 | 5 s |
| 20,000 | 50 | 11.3, 2.9 | 9.0 | 16 | 583 | 9 s |
| 20,000 | 47 | 21.0, 5.5 | 9.2 | 16 | 574 | 10 s |
| 20,000, busy host | 16 | 26.6, 7.3 | 15.1 | 26 | 575 | 238 s |

At 20,000 the write p99 is 7 to 8 ms until the churn adds a third mutation per frame, and 9 to 11 ms then. The servers use 11 to 13 of their 16 cores,
and the latency is that of their queues and thread wake-ups ([journal](peak-latency.md)).

The RSS of all daemons is 6.1 GiB just after the prefill, 2.3 GiB after 50 s, and 3.8 GiB at the end. During the churn, disk use grows by 2% and RSS by 4 to 5%.
The group count does **not** level off within those 200 s: it grows by 13%. It does in [another workload](#one-machine) that replaces its files ten times.

### Building blocks

CPU time counts both ends of an echo and all replicas of a round, on 32 cores, so it includes threads that spin.

| | Latency | CPU each |
|---|---|---|
| Echo, one connection | 48 to 58 µs | 57 to 68 µs |
| Echo, 3,000 connections with one in flight; with TLS | | 46 to 52 µs; 52 to 71 µs |
| Echo, 16 connections with 256 in flight | | 2.9 to 3.2 µs |
| Sync of one WAL record; of 64 together | 157 to 186 µs | 126 to 151 µs; 2.8 to 2.9 µs |
| Raft round of one command; of 210 together | 428 to 531 µs | 702 to 898 µs; 5.3 to 6.1 µs |

## Beside CubeFS

Saturated, on the same 8 server cores of one machine, in three alternating runs of 3 to 15 s per workload. This is the busy host of the first table.

| Workload | rangefs per second | µs each | CubeFS per second | µs each | CPU ratio of the medians |
|---|---|---|---|---|---|
| Frames | 18,000 to 22,801 | 341 to 410 | 2,070 to 2,507 | 3,163 to 3,792 | 9.4 |
| The same, with CubeFS listing almost empty directories | | | 3,141 to 3,296 | 2,397 to 2,525 | 6.1 |
| The same, and rangefs without shared polling | 17,413 to 18,447 | 418 to 440 | | | 5.5 |
| Create | 91,203 to 142,063 | 53 to 77 | 20,915 to 24,546 | 317 to 371 | 4.5 |
| Stat | 407,803 to 554,811 | 14 to 19 | 57,180 to 59,410 | 133 to 136 | 7.9 |
| List | 114,874 to 126,822 | 62 to 68 | 6,531 to 6,574 | 1,188 to 1,207 | 19 |
| Rename | 94,794 to 117,472 | 64 to 77 | 6,716 to 8,419 | 940 to 1,169 | 16 |
| Unlink | 109,236 to 131,553 | 56 to 67 | 17,711 to 19,991 | 396 to 429 | 6.9 |
| Mkdir | 48,623 to 57,814 | 126 to 145 | 20,591 to 22,283 | 355 to 376 | 2.4 |

A run of 15 s lists fewer entries per frame than a long one, so the ratio for frames lies between the first two rows.
CubeFS used 560 to 590 B of RSS per file and replica after a forced garbage collection, at 190,000 to 236,000 files.

CubeFS v3.6.0 ran with three masters and three metanodes on the 8 cores, default settings, 3 partitions and 2,048 tasks in
closed loop, through its Go SDK in one process. By default it does not sync its log or confirm leadership on reads, and its creates and
renames are not atomic. Its driver resolves no paths, has no churn, and lists 100 entries (106 in a frame); rangefs's `list`
reads directories of 24 to 400.

## What the defaults gain

Measured on a machine under other load, three runs each. Counts hold; CPU times are indicative.

| Default | With it | Without it | Switch |
|---|---|---|---|
| Path cache: requests per frame | 12.4 to 13.1 | 27 to 34 | `Config.DisablePathCache` |
| Directories stay with their parent: paths that survive the loss of one of 9 partitions | 77% | 39 to 45% | `--spread-directories` |
| The same: busiest server over the mean, 12 servers | 1.35 to 1.52 | 1.18 to 1.25 | |

## Every call

`go test ./test/operations -run '^$' -bench Calls -benchtime 1x` uses three servers and one client. Ranges are over three runs.
Server CPU is that of all daemons on 32 mostly idle cores, so it is higher than at saturation.

| Call | Commits before the reply, and in all | Mean latency, one at a time | Server CPU, 256 in flight |
|---|---|---|---|
| Stat | 0 | 0.15 to 0.16 ms | 12 to 13 µs |
| Create | 1, 1 | 1.0 ms | 54 to 58 µs |
| Rename in a directory | 1, 1 | 0.9 ms | 62 to 67 µs |
| Mkdir | 2, 3 | 1.5 to 1.9 ms | 148 to 160 µs |
| Unlink of a link in another directory | 2, 3 | 1.7 to 1.9 ms | 147 to 169 µs |
| Rmdir | 2, 3 | 1.8 to 2.0 ms | 181 to 200 µs |
| Link across directories | 2, 3 | 2.1 to 2.3 ms | 183 to 208 µs |
| Rename across directories | 2, 3 | 1.7 to 2.1 ms | 181 to 213 µs |
| Move of a directory | 2, 3 or more | 2.8 to 3.3 ms | 630 to 666 µs |
| `MkdirAll`, per directory | 3, 3 | 1.6 ms | |
| Stat of depth 8 with a cold path cache | one read per partition on the path | 0.34 to 0.57 ms | |
| `rangefs stat`, the whole process | | 15 to 17 ms, of which 12 are `rangefs version` | |

The commits are the roofline of the latency. With three partitions, about a third of these calls stay in one and take one commit.

## Batches and tree commands

CPU time per entry in µs, as servers + client, and the wall time. The first two columns are single runs, side by side on 16 cores each.

| | 10M files in directories of 24 to 400 | 10M files in one directory | `/usr`: 154,000 entries, 17,000 directories; three runs |
|---|---|---|---|
| `import`; `CreateBatch` for one directory | 13 + 9; 21 s | 15 + 5; 43 s | 46 to 52 + 45; 1.1 to 1.3 s |
| `StatBatch` | | 6.6 + 14 | |
| `ls` | | 0.11 + 0.77; 4.1 s | |
| `find` | 0.20 + 0.81; 1.2 s | 0.15 + 0.64; 4.9 s | 2.0 + 11; 0.17 to 0.19 s |
| `du -s` | 0.26 + 0.60; 0.9 s | 0.32 + 0.30; 5.5 s | 1.9 + 10; 0.16 to 0.17 s |
| `fsck` | 0.36 + 0.86; 1.8 s | 0.35 + 0.54; 5.2 s | 0.58 + 1.5; 0.10 to 0.11 s |
| `rm -r` | 16 + 2; 20 s | 13 + 1.5; 43 s | 34 to 36 + 20; 0.72 to 0.78 s |

Three replicas each apply a batched create or unlink in 1.3 to 1.9 µs, so about 5 µs is the roofline. One directory is listed by
one cursor, so the client's time per entry bounds its rate. Each directory of an `import` or an `rm -r` adds a transaction: a tree of
tiny directories costs 95 to 101 µs per entry, and a deep, narrow one takes 0.4 to 0.5 ms of wall time per entry.
`-bench GeneratedImport -file-count 10000000` gives the first column and those trees, and `-bench Import` the last column.

A file whose inode has overflowed to another partition costs 58 µs to create in a batch, against 14 µs for a local one
(`-bench LargeDirectory/overflow`). By default that begins at 16M inodes or 1 GiB in one partition.

## Mount

One Python process, 2,000 files by absolute paths three directories below the mount point, with `rangefs dev` and the mount on the
same 3 cores of a shared machine; three alternating runs:

| ms per call | Create | Stat | Unlink |
|---|---|---|---|
| rangefs | 3.3 to 4.4 | 1.5 to 1.7 | 2.4 to 3.0 |
| The first release, without the kernel's permission checks | 1.5 to 2.4 | 0.3 to 0.8 | 1.7 to 1.9 |

The other figures of this section are those of the first release. In one run, the kernel's checks halved each rate of mdtest.

`mpirun -np 16 mdtest -F -C -T -r -u -n 1000`, with the cluster, the mount and mdtest on 6 cores; 18 alternating runs. The host's speed
varied: the targets assume 14,600, 28,500 and 13,300 in the last row.

| Per second | Create | Stat | Remove |
|---|---|---|---|
| rangefs | 3,012 to 5,133 | 9,281 to 15,819 | 3,226 to 5,556 |
| Target | 4,800: **missed** in 16 runs | 10,500: **missed** in 6 runs | 5,400: **missed** in 17 runs |
| An in-memory go-fuse file system | 9,091 to 14,653 | 18,694 to 29,851 | 9,593 to 13,595 |

Each rank waits for one commit at a time, and a third of the CPU time is idle. So creates and removals follow the host's delay in waking a thread.

| One process, three runs | rangefs | In memory |
|---|---|---|
| `ls -l` of 100,000 entries | 29 to 39 s | 24 to 33 s |
| `find` of that directory | 0.17 to 0.20 s | 0.19 to 0.23 s |
| `find` of a tree of 10,500 entries | 0.71 to 1.08 s | 0.39 to 0.50 s |
| `rm -r` of that tree | 12 to 19 s | 1.8 to 2.4 s |

`rm -r` spends 83% of its time waiting for one commit per unlink; `rangefs rm -r` batches them.

## Backup

On 10.5 million files in 177 partitions, three runs each: `rangefs dump` wrote 9.0M to 11.1M files/s, and `rangefs load` restored
4.2M to 4.6M files/s, each in under 125 MiB. The dump has 44 B per file. Mutations paused for 212 to 409 ms, and for 427 to 473 ms
under 5,000 frames/s. With the CPUs oversubscribed fivefold the pause reached 918 ms.

## Faults

The longest call under frame output, three runs each, on separate machines with TLS and a round trip of 2 ms. No run had an error.

| Fault | Cluster | Stall | Limit |
|---|---|---|---|
| A server is killed | 5 servers, 256 clients | 0.30 to 0.34 s | 0.5 s |
| A server is paused | the same | 0.88 to 0.98 s | 1.5 s |
| A server is cut off | the same | 0.84 to 0.90 s | 1.5 s |
| A machine loses power, and is silent for 430 ms | 30 servers, 3,000 clients, 11,250 frames/s | 0.85 to 0.87 s | 1.5 s; over the 0.5 s of a kill |
| That machine returns | the same | 0.36 to 0.47 s | |
| One of five zones is cut off for 25 s | the same | 1.06 to 1.17 s | 1.5 s |
| The zone returns | the same | 0.81 to 0.90 s | |

On one machine, a chmod of a directory took 5.24 to 5.30 s after a kill (limit 5.5 s). When 3,000 TLS clients start at the same
instant on the 30 servers, their first calls take up to 5.4 s, since each server computes about 2 s of handshakes. That run lacked the
cache of verified certificates, which saves 12% of a handshake's CPU (`go test ./internal/transport/rpc -run '^$' -bench Handshake -cpu 1`).

Three runs each of `go test ./test/faults -v -processes -run NAME`:

| NAME | Result |
|---|---|
| `GrowthStorm` | 2,000 groups on 60 servers, with a server and the managers' leader killed: last successor after 1.56 to 1.66 s (limit 30 s, aim 2 s), no failed create, highest replica count at most 1.02 times the mean |
| `ThreeTimes -overload-client-count 1000` | Three servers on one core, offered three times their closed-loop rate of 2,253 to 3,338 frames/s, completed 4,633 to 5,631: no election or error, and at most 138 MiB of RSS |

Three runs each of `go test ./test/faults -v -run NAME`, in virtual time, which other load does not affect, and three with real processes
(`-processes -frame-rate 200`). The processes ran on tmpfs, on 12 cores that other load kept over 80% busy, so their times are indicative only.

| NAME | Fault | Virtual time | Processes |
|---|---|---|---|
| `49Percent` | 25 of 51 servers and 1 of 3 managers down: power loss in virtual time, SIGKILL of processes | Slowest of 10 successors after 4.41 to 4.45 s (limit 30 s) | After 0.48, 0.80 and 5.0 s |
| `MajorityLoss` | The tail or a middle partition, of 12, loses its majority | With only that one down, 55% to 67% of frames succeed by a path of depth 7, and 90% to 95% relative to their directory. With a second that shares its servers: 38% and 82%. | Only that one (1 of 6 cases): 51% and 93%. With a second: 32% to 39%, and 79% to 86%. |
| `MajorityLoss` | The root partition loses its majority, with up to two others | None by path; 76% to 91% relative to their directory | None; 85% to 91% |
| `FiveMinutes` | Every manager down for 5 minutes | No error | No error |
| `CapsWithDelayedHeartbeats` | Heartbeats delayed by 10 s, and 12 kills of the managers' leader at a cap | No error, `fsck` clean | Needs the in-memory network |
| `DrainAndRemove` | 4 of 8 servers are drained or removed | | 163 to 166 small replicas left in 1.9, 1.9 and 4.0 s: no error |
| `BusyCluster` | None; 200 groups per server with constant checkpoints | | No election |

## Scale

400 servers carried the studio's peak, 150,000 frames/s from 3,000 clients, for 10 minutes with no error and no wrong answer.
They missed every latency limit, on a network whose own round trip under that load was 6 ms.

The runs of the peak on 400 servers and the run on 1,000 machines used an earlier build, and were not repeated.
Only the [run on 100 small machines](#100-small-machines) used the present design. Causes of the earlier stalls, of the busiest server's
load and of the disruption at the creation of file systems have been fixed since, and are checked only at a smaller size or in a model:
see also [Faults](#faults) and [In virtual time](#in-virtual-time). Rows without a note are from the earlier build.

| Target | Result | |
|---|---|---|
| 150,000 frames/s for 10 minutes, no error | 149,979 | met |
| The same within the latency limits | write p99 96 ms, read p99 46 ms | **missed** |
| Server CPU per frame <= 2,000 µs | 1,337 µs | met |
| The same load on one file system | 150,045 frames/s, no error | rate met, latency **missed** |
| Busiest server <= 2x the mean over 60 s | 1.71 on 40 file systems; 2.14 on one. Present build, in a model: at most 1.85, also when the load moves at once | met; **missed**; met in the model only |
| Open partitions follow the load within 5 s | 50 to 400 within 2 s | met |
| Faults at the peak: no wrong answer, `fsck` clean | no error either | met |
| Stall <= 0.5 s after a crash, <= 1.5 s when cut off | 0.9 s; 2.4 s, and 6.6 s when the zone returned | **missed** |
| Successor within 30 s | 1.9 s on 400 servers; 12.4 s on 2,000. Present build: 6.1 s on 100 small machines | met |
| CPU per frame at 400 servers <= 1.3x that at 12 | 0.95x | met |
| 100 million files at a flat rate and latency | 200,000 files/s throughout; create p99 5.1 to 11.6 ms, with no upward trend | met |
| Memory, disk and group count level off under churn | flat over ten replacements | met |
| 1,000 machines: start-up, load, storm, loss, repair, `fsck` | All but `fsck`; the loss came after the load. Present build: every step on 100 machines, with no error, but outside the limits for latency and stalls | **incomplete** at 1,000 |

### Method

| | |
|---|---|
| Servers | 400 on 134 virtual machines with 6 cores (AMD EPYC in the rehearsal; speeds vary up to twofold), five zones, `GOMAXPROCS=2` |
| Managers, clients | 3 machines with 8 cores; 112 with 4 |
| Settings | Mutual TLS, three replicas, fsync, CUBIC, otherwise defaults |
| Network | User-space tunnels, one thread per machine, about 60% busy at the peak. Their CPU is not counted as the servers'. |
| Round trip of a TCP handshake | Idle: median 3 ms. At the peak: median 6.2 ms, and the slowest of 20 was typically 19 ms. |

Each configuration ran once. The limits below include four round trips of 2.5 ms; with 6.2 ms they are missed too.

```sh
rangefs bench --clients 3000 --rate 150000 --duration 10m --round-trip 2500us --shard "$INDEX/112" --start-at "$START" --json
rangefs bench merge --json shard-*.json
go run ./test/scale/probe observe     # also: storm, routes, churn
go run -C test/scale/plot . -reports ../reports/first-release -output ../../../journal/images
```

### 400 servers

| | Limit | 100,000/s, 40 s | Peak, 10 min | One file system, 3 min | Faults, 170 s | 250,000/s, one file system, 30 s |
|---|---|---|---|---|---|---|
| Frames/s | | 100,390 | 149,979 | 150,045 | 149,946 | 205,924 |
| Create p50, stat p50 (ms) | | 18, 6.5 | 26, 9.7 | 22, 8.1 | 27, 10 | 2,753, 17 |
| Write p99, worst window (ms) | 20 | 225 | 197 | 117 | 1,769 | 13,369 |
| Read p99, worst window (ms) | 15 | 37 | 70 | 56 | 287 | 442 |
| p99.9 (ms) | 60 | 193 | 156 | 98 | 836 | 13,107 |
| mkdir p99 (ms) | 30 | 250 | 176 | 117 | 623 | 2,032 |
| Directory rename p99 (ms) | 110 | 258 | 258 | 303 | 754 | 3,342 |
| Longest other call (s) | | 2.1 | 4.0 | 3.3 | 6.6 | 17.8 |
| Server CPU per frame (µs) | 2,000 | 1,921 | 1,337 | 1,276 | 1,330 | 1,013 |
| Client CPU per frame (µs) | | 997 | 761 | 748 | 783 | 708 |
| Busiest server / mean | 2 | 1.45 | 1.71 | 2.14 | 1.79 | 4.60 |
| Errors, wrong answers | 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |

![Rate and latency at the studio peak](images/scale-peak.svg)

No tested rate met the latency limits here. The network accounts for much of the latency, but no run separates its share from
rangefs's. Throughput ends near 206,000 frames/s. At that point one machine's tunnel was 94% busy, against a mean of 67%; it
held a replica of the root partition. The servers used about 210 of their 804 cores.

### Faults at the peak

![Rate, latency and partitions through the faults](images/scale-faults.svg)

| Fault | Longest call | Recovery |
|---|---|---|
| None (first window) | 0.7 s | |
| A machine with three servers loses power and stays down | 0.9 s | 139 partitions fully replicated after about 62 s, of which 60 s is `--repair-delay` |
| A zone with 81 servers and the managers' leader is cut off for 25 s | 2.4 s; 4.6 s for a directory rename or rmdir | 3,918 partitions served from two replicas |
| The zone returns | 4.2 s in that window, 6.6 s in the next | All replicas live within 5 s |
| 1,470 open partitions of 41 file systems cross their thresholds together | 2.3 s | Slowest file system had its successors after 1.9 s |

Afterwards each server had 53 to 59 replicas and led 19 or 20. `fsck` found no problem in 163 million inodes; the largest file
system, with 35 million, took 12 s.

### Scaling

![Server CPU per frame against the server count](images/scale-curve.svg)

| Servers | Clients | Frames/s | Server CPU per frame | Write p99, read p99 |
|---|---|---|---|---|
| 12 | 96 | 4,494 | 1,413 µs | 47, 24 ms |
| 39 | 300 | 14,611 | 1,177 µs | 84, 42 ms |
| 400 | 3,000 | 149,979 | 1,337 µs | 96, 46 ms |

The two small clusters ran for 40 s, on other machines and a slightly earlier build. Worse runs: 39 servers with 3,000 clients
at 8,000 frames/s used 2,000 µs per frame. With BBR and one processor per server, the 39 had a write p99 of 3 s. With only six
client machines, whose tunnels saturated, 40 servers completed 10,661 of 15,000 frames/s. Before TLS handshakes had admission
control, runs with 3,000 clients on 12 and 39 such servers did not finish.

### 1,000 machines

Two servers on each of 1,000 machines, 991 of them with one core; five zones, TLS, `--repair-delay 20s`. The idle round trip was
3 ms, but this network sets up a path on first use, which can take seconds.

| Step | Result |
|---|---|
| Start-up | 2,000 servers registered within 5 s of the start of the observed manager. |
| 40 new file systems | 10,196 partitions in 70 s. The round trip reached 500 ms or more, the managers changed leader, up to 417 servers counted as down, and an `fs create` timed out. That ended the first benchmark; the cluster recovered by itself. |
| Frame output, 60 s | Four independent generators of 500 frames/s and 16 clients: no error or wrong answer, write p99 213 to 311 ms, read p99 35 to 68 ms, longest call 1.5 s. A fifth, on a machine that lost network paths, did not finish. A sixth failed in setup, since its run directory existed already. |
| Growth storm, under that load | 416 partitions of 16 file systems crossed; slowest successor 12.4 s. |
| Loss of 50 machines of one zone, as the load ended | No partition lost its majority. 1,611 were fully replicated 13 s after repair began, with 16 to 19 replicas per server. |
| `fsck` | Not run. |

### 100 small machines

One run of [`test/scale/machine.sh`](../docs/testing.md#scale-on-separate-machines): four servers on each of 100 virtual machines with
one core, five zones, TLS, `--repair-delay 20s`. Three managers and eight client machines had two cores each (AMD EPYC at the clients;
speeds vary up to twofold). 256 clients offered 4,000 frames/s on 40 file systems for 120 s. Under that load the median round trip was
2.5 ms, and the slowest of 20 was typically 24 ms.

![Rate, latency and partitions on 100 small machines](images/scale-small-machines.svg)

| Step | Result |
|---|---|
| Start-up | 400 servers registered within 2 s. |
| 40 new file systems | 2,000 partitions served after about 7 s. The managers kept their leader, and no server counted as down. |
| Frame output | The offered rate, with no error or wrong answer. Every latency limit was **missed**. The load began with a backlog of 15.6 s, which cleared at second 30. After that the write p99 of a window was 250 to 623 ms (limit 22), and the read p99 119 to 270 ms (limit 17). |
| Growth storm, during that backlog | 1,166 partitions of 40 file systems crossed; slowest successor 6.1 s. |
| Loss of 5 machines of one zone, under load | No error. The longest call of that window took 2.2 s, which **misses** the limit of 1.5 s; later windows without a fault had 1.0 to 3.1 s. |
| Repair, under load | 689 partitions were fully replicated 26 s after the loss, of which 20 s is the delay. Servers then had 36 to 41 replicas, and led 12 or 13. |
| `fsck` | No problem in 1.8 million inodes and 5,129 partitions; 29 s. |

At 10 frames/s per server, a frame took 5,414 µs of server CPU and the busiest server had 2.45 times the mean. Both are above the targets, which
are set for 375. No run isolated the causes of the backlog and of the latency. This network delays the first packet to a peer only above
256 machines, so the run does not show that the disruption on 1,000 is gone.

### In virtual time

`go test ./test/scale/virtual -v -run NAME` runs the real code on a modelled network, so its counts do not depend on the machine.

| NAME and flags | Result |
|---|---|
| `Frames -server-count 40 -client-count 300 -duration 60s` | Sequential round trips, median and p99: stat 1.0, 1.0; create 2.2, 3.4; mkdir 4.4, 6.3. Busiest server over the mean, on one file system: 1.13. |
| `Frames -server-count 400 -client-count 160 -duration 12s -round-trip 10ms` | Lease renewals add 0.12 to 0.14 of a server's mean load at the leader of the root. |
| `SlowPathSetup -server-count 400` | 40 new file systems on a network that sets up 200 paths per second: the slowest `fs create` takes 2.2 s, and no group is abandoned. |
| `Idle -server-count 400`, also with `-open-partitions 1500` | An idle server makes 167 writes/s to peers and sends no Raft message, with 2,000 partitions and with 60,000. |

A model of the peak on 400 servers, with the real controller but no requests (`go test ./internal/manager -v -run PeakLoad`, 72 runs), gives the
busiest server 1.13 to 1.34 times the mean on one file system. When the load moves at once to an idle file system, at least 380
partitions are open after 3 s, and the first 60 s have a ratio of 1.63 to 1.85, within the target of 2. The first second has 10 to 13.
The target is met only in this model: the measured 2.14 on 400 servers, of the earlier build, remains a **miss**.

### One machine

A 32-core virtual machine. Except for the growth run it was under heavy other load, so wall times are upper bounds.

| 400 servers, idle | 2,000 partitions | 20,000 | 60,324, earlier build |
|---|---|---|---|
| CPU per server | 14 ms/s | 13 ms/s | 14 ms/s |
| RSS per server | 21 MB | 44 MB | 70 MB |
| CPU of the three managers | 0.09 cores | 0.10 cores | 0.15 cores |
| RSS of the largest manager | 44 MB | 182 MB | 278 MB |
| Manager failover, until all partitions are reported | 0.6 s | 1.5 s | 2.1 s |
| A new client process, through its first create | 16 to 29 ms | 20 to 45 ms | 20 to 40 ms |
| Route of one of the 40 file systems | 5.7 KB | 58 KB | 175 KB |

One run each, with `rangefs dev --server-count 400`, `fs set --open-partitions` and `probe routes`. A delta has about 115 B per changed
partition. With 60,324 partitions a server had 421 to 455 replicas, 149 to 152 leaders and about 20 connections.

**Hotspot.** With `--open-partitions 1`, 400 servers and 500 frames/s, one server answered every request for 60 s: 400 times
the mean. With the default, at 150,000 frames/s on separate machines, the ratio was 2.14.

**Growth.** One file system on four servers grew to 100 million files and 113 partitions in 500 s (`probe grow`, one run on the otherwise
idle machine). Batches created 200,000 files/s throughout. Beside them, in each step of 10 million files, single creates had a median of
1.7 to 2.5 ms and a p99 of 5.1 to 11.6 ms, the worst in the first step; the longest took 44 ms. A file and replica took 37 B of RSS.

**Repair.** Three of eight servers were killed in turn, each with 6 to 8 million inodes. Their replicas were rebuilt 0.7 to 1.0 s after
`--repair-delay`, with the data directories in memory.

**Churn.** One million live files on five servers, replaced ten times (`probe churn`):

| Files created | Partitions | RSS, all servers | Disk, all servers |
|---|---|---|---|
| 1 million | 22 | 432 MB | 267 MB |
| 2 million | 26 | 437 MB | 255 MB |
| 6 million | 26 | 457 MB | 252 MB |
| 11 million | 26 | 458 MB | 260 MB |
