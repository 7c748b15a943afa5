# B+tree page layout

## Problem

A server keeps every inode and dentry in memory, with a budget of 128 B of RSS per file. That leaves 85 B of pages for one
inode (8 B key, about 28 B value) and one dentry (8 B parent, name of 20 to 60 B, 7 B value). These are 91 B uncompressed,
so keys must be compressed and pages must be well filled. The targets for time were a Get or Put well under 1 µs on cold
pages, and loading at 1 GB/s.

**Result:** 72.1 B per file, also after churn. Cold operations take 0.7 to 2.0 µs, so that target is missed. Loading
reaches 1 GB/s only when page faults are cheap.

## Method

`BenchmarkLifecycle` and `BenchmarkFiles` in `internal/btree` create files in 16 directories at once, with 24 to 400 files
each. Every second inode grows from 27 to 30 B twenty creates later. Times include generating the key.

All times come from a shared 32-core EPYC virtual machine at a load of 1 to 11, with variants running side by side. They are
indicative only: repeats differed by up to 30%. Byte counts are deterministic. The machine's limits, from a separate program:

| Working set | Dependent load, 4 KiB pages | With huge pages |
|---|---|---|
| 1 MB | 20 ns | 14 ns |
| 8 MB | 167 ns | 159 ns |
| 400 MB | 278 ns | 228 ns |

At 10M files the lowest interior level (several MB) and the leaves both miss the cache. Two dependent misses, about 400 ns,
are therefore the lower bound of a cold lookup.

## Layout

A page is 4 KiB, the unit that can be returned to the kernel. It holds front-coded blocks of up to 512 B, each starting with
a full key, and a slot per block with the key's first 8 bytes. `doc.go` has the diagram.

Rejected by reasoning, not measured:

- **One prefix per page.** A page usually spans several directories, so its common prefix ends inside the parent's number.
  The directory's name prefix, 23 B on average, would be repeated in every entry.
- **First keys of blocks coded against a page prefix.** It saves about 0.5 B per entry, but blocks could no longer move
  between pages by `memmove`, which redistribution depends on.
- **Heads taken after the page's common prefix.** They would help a directory that spans whole interior pages. The first 8
  bytes already decide every inode comparison and every comparison between directories.

## Fill

The first version used 91.5 B per file, of which 63.8 B were data. It filled pages completely on append, and spread an
overflow evenly over three siblings. The wrong guess was that this would give about 85% fill; it gave about 70%. An inode
that grows just after its creation overflows a full page at the right edge, three full pages become four, and ascending keys
never use the free space in the first three. Now a redistribution that includes the last page leaves the free space there.
By itself this changed 91.5 B to 77.1 B.

Bytes per file at 500,000 files:

| Pages redistributed | Highest average fill | Block | After creates | After churn | Random half deleted |
|---|---|---|---|---|---|
| 2 | 90% | 512 | 78.4 | 79.0 | 120.7 |
| 2 | 95% | 512 | 75.6 | 76.3 | 111.6 |
| 3 | 90% | 512 | 77.1 | 76.8 | 97.6 |
| 3 | 95% | 512 | 73.4 | 73.1 | 92.3 |
| 4 | 90% | 512 | 75.9 | 75.8 | 89.6 |
| **4** | **95%** | **512** | **72.1** | **72.1** | **85.0** |
| 4 | 95% | 256 | 78.7 | 78.6 | 96.0 |
| 4 | 95% | 384 | 73.7 | 73.7 | 88.1 |
| 4 | 95% | 768 | 71.5 | 71.4 | 81.4 |
| 4, even spread at the right edge | 95% | 512 | 81.5 | 81.4 | 85.2 |
| 4, 100% target at the right edge | 95% | 512 | 72.8 | 72.9 | 84.7 |

The chosen row may cost time: creating a file took 1,141 and 1,432 ns, against 1,047 and 1,185 ns with 3 pages at 90%. That
is within the noise, and the 5 to 13 B are certain. Blocks of 768 B save only 0.6 B after creates and lengthen every scan.

## Cache misses

A search in a cold page is a chain of misses: header, slots, first keys, block. Go has no prefetch intrinsic, so the first
version issued plain loads for the slots and the block. It took 1,157 ns per inode and 1,966 ns per dentry at 10M files.
The variants below use `PREFETCHT0` in assembly (amd64 only), at 4M files, two runs each, in ns:

| Prefetch on the two lowest levels | Get inode | Get dentry | List 150 with inodes |
|---|---|---|---|
| Slots, candidate first keys, then the block | 914, 980 | 1,233, 1,272 | 66,500, 66,000 |
| The same, but the whole interior page | 858, 759 | 1,145, 1,275 | 68,100, 69,700 |
| Whole pages | 750, 792 | 1,149, 1,216 | 53,900, 50,900 |
| **Whole pages, and huge pages** | **654, 665** | **1,048, 1,086** | **43,900, 52,200** |

In a separate run at 5M files, no prefetch gave 793, 1,719 and 74,600 ns, and the first row 787, 1,173 and 66,000 ns.
Prefetching whole pages is also the simplest code. Its cost on cached pages was within the noise (medians of 425 and 443 ns
per dentry with and without it, and 190 and 180 ns per nearby Seek).

Two changes for CPU time:

- A tighter loop that skipped entries on their first four bytes: medians of 425 ns against 443 ns per cached Get, with
  overlapping ranges. Removed.
- Testing the last slot before the binary search, for ascending keys: 1,141 and 1,432 ns per created file, against 1,565 and
  1,572 ns. Kept.

## Allocator

Pages come from 64 MiB mappings with `MADV_HUGEPAGE`. Free pages beyond 8 MiB plus 1/32 of those in use are returned with
`MADV_DONTNEED`, 256 at a time. A mapping then gets `MADV_NOHUGEPAGE`, so that the kernel does not fill the holes again.

Huge pages gain 10 to 15% on cold lookups (the table above) and have a cost. On this machine, touching new huge pages ran at
270 MB/s, which is 8 ms for one fault, once per 29,000 files. Small pages faulted at 1,700 MB/s in that program, but `Read`
into new small pages was as slow as 170 MB/s. The likely cause of both is the hypervisor backing memory on first use; this
was not confirmed. **If create latency shows stalls of several ms while memory grows, try without the advice first.**
`MADV_POPULATE_WRITE` on small pages made no difference beyond the noise (`Read` at 326 and 578 MB/s, against 180 and 880).

## Stored format

Only leaves are stored, without free space: 63.8 B per file. `Read` checks every entry and rebuilds the interior levels by
the code that appends keys, so the input controls no address and no height. A leaf that fits is packed into its predecessor,
which keeps memory within about twice the input's size.

## Final figures

At 10M files; ranges are over three runs, and the other figures are single runs.

| | Result |
|---|---|
| Bytes per file: after creates, after churn, with a random half deleted | 72.1, 72.1, 85.0 |
| The same for one directory of 3M files | 69.4, 71.5, 83.6 |
| Get of a cold inode; of a cold dentry | 705 to 742 ns; 963 to 1,134 ns |
| Get of a cached dentry | 423 to 466 ns |
| Seek of an inode within a few cached leaves | 171 to 186 ns |
| Rewrite of a cold inode; insertion of a cold dentry | 1,072 to 1,103 ns; 1,890 to 1,990 ns |
| Creating a file (2.5 Puts); the same in one directory of 3M | 1,214 ns; 2,418 ns |
| Listing 150 cold dentries, whose inodes are spread over about 20 cold leaves | 50 to 52 µs |
| `WriteTo`, to `io.Discard` | 6.2 to 8.1 GB/s |
| `Read` into new memory | 0.35 to 0.75 GB/s |
| `Read` into resident pages (2M files, trimming disabled, after a first run at 0.66) | 1.3 to 1.6 GB/s |

In a profile of `Read`, page faults took 53% and validation 23%. Faults happen outside the allocator's mutex, so trees can
load in parallel; that was not measured.

Not tried: child addresses in the slots with prefix-compressed interior keys, to fit the lowest interior level in the L2
cache; leaves of 2 KiB, to halve the `memmove` of an insertion; and bounds-check elimination for the cached case.
