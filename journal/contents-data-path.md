# The data path: immutable objects and extents

## Problem

A file was one mutable file on shared storage, with its size in the metadata. Eight lock files, modification times and three
clocks kept the two consistent, and 27 known issues came from that: the storage could be older or newer than the metadata, and
nothing could tell. Each patch added a lock or a clock comparison, and the next bug appeared beside it (the entries of `bugs/`).

## Decision

Bytes go to immutable objects with random names. One log entry maps them into the file. So the metadata alone says what a file
is, and a read returns one committed version or an error. The package `contents` is the client's side, without FUSE.

An inode has a view (version, size, cached extents) and a queue of batches. A batch is one log entry, and usually one object.
Uploads run in parallel, and one goroutine commits the batches in order. Truncations and holes are batches too, so that nothing
of one client can overtake anything else.

## Options and what was chosen

**When a large write commits.** Uploading everything and committing at the close needs a second state for uploaded data: reads
must find it, and a sweep can delete it. A commit for each 8 MiB costs 128 entries per GiB, and the buffer keeps the bytes until
they are safe. So a refusal of the upload epoch just uploads again. The exception is an append of several parts, which must be
one entry: it spills to objects, and is read back if the epoch changes.

**The base of a mapped page.** The first plan was to remember the extents that filled a page, and to read them again at the
write-back. It costs no memory, but fails in just the case that it is for: another client overwrites the page, and a collector
deletes the base. After a write-back the base is also no committed version any more. The mount keeps its copies of the pages, and
passes the base to `WriteChanges`. Storing only the changed bytes as extents would give 2,048 extents for a page with interleaved
bytes, so the commit merges them into the current version under `expected_version`. After a refusal it uploads again only if the
extents of its own ranges have changed.

**Versions have no order.** So a reply cannot be compared with the view, and the view could go back, or contain an append that is
still in the queue. One request per inode at a time prevents both, and concurrent refreshes share one. Attributes that a caller
passes to an open may be older than a commit that has ended meanwhile, so the last versions of released inodes are remembered.

**Unknown extents** are elements of the extent list. Two alternatives were rejected on paper: loading all extents never finishes
beside a busy writer once they take several pages, and one cached window makes random reads of a large file fetch each time.

**An unknown outcome** repeats the same sequence, without a limit. Once the partition has expired the session, the first attempt
cannot apply any more: it carries an observed index below the watermark, which never decreases, and a new record of the session
starts with the current watermark. The resend names the version all the same. `TestFirstAttemptThatArrivesAfterItsResendHasNoEffect` delays the first attempt past the resend.

**A crashed lock holder.** Its commits name the version, and the next holder replaces that. A truncation cannot name a version,
which the first design had missed. It names the change time, and the replacement advances that too.

**A reader that polls.** Refreshing only at open, lock, stat and the end of the file would let a program that polls one offset
wait forever. A read of a view older than 1 s starts a refresh, and waits 100 ms at most, so an outage does not stop it.

**Blocks** have 16 KiB: 0.02% of space, and a random read of 4 KiB takes 5.6 to 6.9 µs. No other size was measured.

**Read-ahead** was at first that of the kernel on the object's descriptor, which stays open for 3 s. [A later entry](data-throughput.md) added its own.

## Compaction

The writer rewrites, after a commit: the longest tail of at least 8 extents, up to 8 MiB, of which none is more than half; above
64 + size/256 KiB extents, the adjacent ones with the smallest span; and objects of which less than a quarter is referenced.

| Variant | Workload | Bytes stored per byte written |
|---|---|---|
| The tail rule after every commit | 1,000 synced random writes of 4 KiB in 16 MiB | 205 |
| The tail rule only after a pure extension | The same | Below 80, the test's bound |
| The same | 4,000 of them in 256 MiB | 47.6 to 48.8 |
| The same | 10,000 without a sync | 33.2 to 33.9 |
| The same | 3,000 synced appends of 100 bytes; 7 extents remain | 5.6 |

The simulation had predicted 42, and 3.5 to 6.2 for a log. The 205 was a wrong guess that the rules were independent: each
few overwrites in the last 8 MiB made that a fragmented tail again. The tail rule also stops at a hole, or it would turn eight
small ranges of a sparse file into 8 MiB. Only the limit on the count fills holes.

Compaction runs in the committer, so a writer cannot outrun it. That limits random writes to about 1,000 per second, where each
rewrites 135 KiB. A higher limit on the count would trade memory of the servers for that; it was not tried.

## Measurements

`BenchmarkFile`, three runs, 3 cores of a shared AMD EPYC, ext4 on a virtual disk, with the cluster in the same process. `dd` with
`conv=fsync` wrote 1.3 to 1.5 GB/s there, and 4 KiB with `oflag=sync` took 0.3 to 0.45 ms.

| Workload | Result |
|---|---|
| Sequential writes of 1 MiB | 605 to 769 MB/s |
| Sequential writes of 4 KiB | 829 to 1,180 MB/s |
| Sequential reads of 1 MiB, cached | 4.2 to 5.0 GB/s |
| Synced append of 100 bytes | 2.7 to 4.4 ms |
| Synced random write of 4 KiB | 2.9 to 4.2 ms |
| New file of 4 KiB | 3.3 to 4.2 ms |

Large writes were no faster on tmpfs (864 MB/s), so the CPU limits them, probably through a new buffer for each write. A first
run showed 6 ms per synced append and 14 ms per file: that was the simulated network, whose delays of 0.1 ms take 1 ms in real time.
Nothing has run on NFS.

## Tests

Each of these omissions was planted, and failed a test of `contents`: keeping extents across versions; the commit timer; reporting
a loss to every writer; repeating the same sequence; the check after an expired session; cancelling a late commit, and each of its
three conditions; keeping an append whole; merging by byte, and its version; the version under a lock, and the change time of a
truncation; the epoch from before the upload; reading the extents again after an absent object; reading a removed inode;
compaction; permissions; generations; the sync of an object, and of its directories; the block index in the checksum.
