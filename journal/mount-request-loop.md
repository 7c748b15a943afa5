# The mount's request loop

## Problem

The mdtest targets are 4,800 creates, 10,500 stats and 5,400 removals per second with 16 ranks on 6 cores. The first mount
reached 5,800, 10,495 and 4,918, then 4,971, 9,694 and 5,286 (loaded machine). In the stat phase the mount process used about
370 µs of CPU per file and the three servers together about 75. In a profile of the mount, 55% of the samples were in
context switches and wake-ups. A `stat` in mdtest is five FUSE requests, two of which reach a server.

go-fuse keeps up to GOMAXPROCS + 1 goroutines blocked in `read(2)`. The suspicion was that they hold every processor, so
that a server's reply waits for the runtime's monitor. With GOMAXPROCS at 2, stats fell to about 4,800/s, which fits.

## Options

A driver with mdtest's calls and path depth, without MPI: 16 processes with 300 files each. Three servers, the manager,
the mount and the driver shared 6 cores of an otherwise idle 32-core AMD EPYC virtual machine. The figures are medians of
six runs, with the range. The order was fixed, so the default always met the coldest cluster.

| Variant | Creates/s | Stats/s | Removals/s | `ls -l` of 1,000 |
|---|---|---|---|---|
| In-memory go-fuse file system (ceiling) | 15,900 (12,303 to 17,192) | 34,100 (26,680 to 39,597) | 18,900 (14,402 to 21,577) | 156 ms |
| go-fuse's default readers | 4,610 (3,705 to 4,831) | 12,100 (10,826 to 12,840) | 6,090 (4,980 to 6,368) | 305 ms |
| **go-fuse with 2 readers** | 5,980 (5,360 to 7,241) | 14,200 (11,600 to 15,753) | 6,250 (5,853 to 7,019) | 386 ms |
| Own loop, 1 reader | 5,830 (5,372 to 6,454) | 13,300 (12,001 to 15,086) | 6,440 (5,507 to 6,986) | 422 ms |
| Own loop, 2 readers | 6,540 (5,930 to 6,813) | 16,100 (12,630 to 16,705) | 7,090 (6,113 to 7,779) | 458 ms |

The own loop reads `/dev/fuse` through the runtime's poller, answers cached lookups inline and passes the rest to
go-fuse's `ProtocolServer`. I expected twice the rate, and it gave 9% to 13%. It needs an API that is marked experimental
and our own `fusermount3` handshake, and it slows a single thread, so two readers were chosen. They too slow a single
`ls -l`, by about a quarter, but they are what lifts creates over the target. Doubling GOMAXPROCS with 2, 4 or 6 readers
changed nothing beyond the noise.

An earlier series of six runs is the source of the single-run figures in [mount-kernel-caching.md](mount-kernel-caching.md).
The host's other tenants slowed five of them by up to three times, so only the sixth is used.

Commit 5295cd2 holds the rejected variants as a patch, and the next commit to that file reverts it.

## mdtest and tools

With two readers, on 6 cores of a machine with a load average of about 145, so indicative only:

| | Ceiling | rangefs |
|---|---|---|
| mdtest creates/s, three runs | 4,593; 10,870; 13,073 | 3,193; 3,821; 3,749 |
| mdtest stats/s | 11,173; 17,246; 20,101 | 6,909; 9,599; 8,974 |
| mdtest removals/s | 10,105; 11,782; 14,712 | 2,880; 4,649; 4,216 |
| `ls -f` of 100,000 | 0.10 s | 0.10 s |
| `ls -l` of 100,000 | 21.8 s | 35.0 s |
| `find` of the same | 0.18 s | 0.31 s |
| `find` of 21,035 entries in 1,035 directories | 0.28 s | 1.47 s |
| `rm -r` of that tree | 3.6 s | 34.5 s |

The worst gap is `rm -r`, which waits for one durable commit per entry. Only acknowledging before the commit would close
it, and P1 forbids that. `rangefs rm -r` works in parallel instead. Likewise the kernel locks a directory during each
create: 64 threads made 598 creates/s in one directory and 8,171 in 64 (loaded machine).

## The requests of `rm -r`

For 200 files in 11 directories the kernel sent 244 LOOKUP, 200 UNLINK, 11 RMDIR, 38 GETATTR, 22 OPENDIR and 33 READDIR
requests, apart from FORGET and RELEASEDIR, for which nothing waits. So an unlink is two round trips, which make one server
read and one commit. The kernel always sends the LOOKUP. Answering it from the listing would save the read, but a name that
was replaced since would give a wrong errno or delete a file that is open here. Nothing was removed.
