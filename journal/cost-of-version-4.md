# What the fixes of cluster version 4 cost

Commit 65ef5a25 against f7836e71, in three alternating runs on one otherwise idle machine, with a local cluster and a data directory on its disk.
Each cell is the range of the runs. Later fixes state their costs in their own entries.

| Workload | 65ef5a25 | f7836e71 |
|---|---|---|
| Frames/s at saturation | 14,500 to 15,354 | 14,778 to 16,067 |
| Server CPU per frame | 467 to 491 µs | 445 to 482 µs |
| Write 1 GiB through a mount | 803 to 882 ms | 818 to 910 ms |
| Read 1 GiB | 555 to 700 ms | 660 to 669 ms |
| Sequential writes of 4 KiB | 437 to 488 ms | 387 to 517 ms |
| Random reads of 4 KiB | 1,108 to 1,256 ms | 1,751 to 2,185 ms |
| Write 1,000 small files | 3,241 to 3,888 ms | 3,332 to 3,801 ms |
| Synced appends of three mounts to one file | 582 to 678/s | 629 to 679/s |
| Synced overwrites, likewise | 572 to 676/s | 590 to 642/s |
| `sync` of 5,000 files into rangefs | 675 to 790 ms | 907 to 1,040 ms |
| `sync` of them to a local disk | 384 to 847 ms | 897 to 1,323 ms |
| `rm -r` of them | 82 to 114 ms | 91 to 116 ms |
| `trash restore` of them | 81 to 97 ms | 101 to 109 ms |

At fbeb70bb, which also has the changes to transactions, `rangefs bench --local --rate 0 --duration 10s` on 32 cores gave 15,198 to 16,918 frames/s, against 16,016 to 17,323.
Each of its three runs was 1 to 7% slower than the one before it, so a small cost is probable. Two costs are clear:

- Random reads took about 1.7 times as long. Most of that was the goroutine on which each read of the storage ran, so that
  a [hung storage](storage-errors.md) does not hold its caller. See below.
- `sync` takes a third longer into rangefs and about twice as long to a local disk. It makes [more checks](sync.md), and reads the storage in the same way.

## Frames through a mount

Commit 65ef5a25 against 2b5fcf8d, likewise, with `rangefs dev` and one default mount. No answer was wrong.

| Workload | 65ef5a25 | 2b5fcf8d |
|---|---|---|
| `rangefs bench --mount DIR --duration 8s`, frames/s | 605 to 626 | 552 to 603 |
| Its write of a frame: p50; p99.9, ms | 6.5 to 6.7; 12 to 13 | 6.8 to 7.6; 18 to 24 |
| 16 processes whose listings stat every entry, frames/s | 111 to 129 | 111 to 126 |
| `tar x` of 1,000 files, s | 5.1 to 6.9 | 5.2 to 6.2 |
| `rm -r` of them, s | 2.2 to 2.6 | 2.2 to 2.5 |

The median of the first row is 7% lower. The two slower runs of 2b5fcf8d also waited longest for the host's CPUs, so the cost may be smaller.

## Reads without a goroutine

Milliseconds for 16,384 random reads of 4 KiB through a mount, in five alternating runs on four cores of a busy machine:

| Variant | Runs |
|---|---|
| 65ef5a25 | 907, 568, 616, 755, 553 |
| A goroutine for each read | 2,289, 1,190, 1,135, 1,174, 1,123 |
| No goroutine, and so no way to kill the reader | 992, 832, 848, 822, 619 |
| Chosen: no goroutine, and an early reply | 1,125, 694, 896, 754, 871 |

A direct READ now reads its objects itself. If its context ends meanwhile, another goroutine sends the error to the kernel, which later refuses the worker's own reply. While any
call is abandoned, reads use goroutines again, so the bound of 1,024 and the workers' buffers are kept. Page faults and `sync` still use one for each read. Why even the third row is slower than the first was not examined.

`RWF_NOWAIT` was rejected on paper: it needs the support of the storage's file system, which NFS and FUSE may lack.

`TestReadersOfStalledStorageCanBeKilled` and `TestCallsOnStalledStorageTimeOut` fail without the early reply.
