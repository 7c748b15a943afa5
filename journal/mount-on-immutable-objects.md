# The mount on immutable objects

## Problem

A file was one mutable file on shared storage, guarded by eight lock files, modification times and three clocks
([mount-data-layer.md](mount-data-layer.md), [size-protocol.md](size-protocol.md)). 27 known issues came from that. The package `contents` replaces it with
objects and extents. This page has the decisions on the FUSE side; [mount-differences.md](mount-differences.md) has what the kernel leaves.

## Decisions

**One `contents.File` for each writable handle, and one more for each inode.** The data path reports a lost write once for each `File`. That is not enough:
a child process that closes its copy of the descriptor would take the error from the parent. So the handle keeps it.

**The kernel's pages keep their byte copies.** The plan was to remember the extents that filled each page. Those die with the retention while a mapping lives,
and the guards of the last page need the bytes. The price is that `PageWithoutACopyIsNotMerged` stays open.

**The mount ends a split append, and the data path never does.** The first interface cut an append at any commit and after 5 s. But a `stat` or another process's
`close` arrives in the middle of a large `write`, and a paused mount outlasts any timer. The mount knows the length of the call from `/proc`. For an invisible
caller it waits for a further part only after a WRITE of over 768 KiB. Requests grew from 128 KiB to 1 MiB, so 256 vectors fit instead of 32. The workers'
buffers are anonymous mappings, since 2 MiB on the heap for each waiting request would be zeroed and counted.

**An invisible write at the kernel's size** may be `pwrite` or `RWF_APPEND`, and every sequential write of such a caller is one.

| Option | Result |
|---|---|
| Buffer it as a plain write | Its commit replaces an append that another mount has synced meanwhile. |
| Buffer it as an append | Two mounts that write adjacent ranges shift each other's bytes. |
| Chosen: commit each one conditionally | Right, but a Raft commit and an `fsync` for each `write` ([figures](bugs/hidden-write-at-the-end-is-lost.md)). |
| Chosen at first: refresh, and buffer it with a condition; commit each one once the file has changed elsewhere | The first conflict gives `EIO` at `close`, and later ones `EINTR`. No byte of another mount is replaced. |

**The kernel's truncation after a failed write.** The plan was to stop classifying, and refuse every invisible `ftruncate` to a size that the kernel may have.
Two tests then got `ESTALE` for 2 s after an `fstat`, because "may have" includes recent former sizes. So the probe of `security.capability` stays, but no
longer vouches for a truncation to the current size, which was the loss.

**Locks.** One lock file for each inode holds the programs' ranges, shifted by 4,096, and before them a byte each for `flock`, for three marks, and for each
writer. That replaces three shared lock files, and keeps `flock` and `fcntl` apart on NFS too. A writer sets its byte at its first exclusive lock, and clears it after
its last commit. A byte that is set and not locked makes the next holder replace the version. Replacing it at every grant would cost a commit for each lock, and
invalidate every reader's view. A counter would need a mutex, which a paused mount could keep. On read-only storage a lock file cannot be created. A second
file for such readers would rely on a lookup that NFS caches, so they get `ENOLCK`; before, only never-written files did.

**No shell.** Holding WRITE replies for 50 ms was planned in place of the child that makes the kernel store a mode or a smaller size. It would turn a stall into a
wrong permission check, and does not cover busy directories, where other GETATTRs overtake. So the child stays, as this program under another name. The same child
now repairs the link count after an `unlink`, in place of an alias that guessed from `mountinfo` whether the kernel would refuse the call. It takes 17 ms to start, so 400 changes of a mode beside a writer took 17 to 43 s on a loaded machine, against 7 s with a shell. A second, detached mount of the connection reaches a file when the mount point is covered.

**`..` in a moved directory** is also refused when one call's GETATTR of it is followed by that of its former parent. That covers nested links and failed moves.
It cannot replace the check of the path's text, which alone sees `O_PATH`, and it must skip `rename` and `link`, whose second path may start there.

**A late write-back** was first dropped if anyone had written any byte of its page. The test of the former merge showed that. A write-back now omits unchanged
bytes at both ends, and only its changed bytes are compared with other clients' extents.

## Figures

Seconds, three alternating runs, on one cluster of three servers and a local ext4 data directory, with 7 cores of a busy machine. Paths had depth 2.

| Program | Content files | Objects |
|---|---|---|
| Create 500 files of 10 kB | 7.06, 6.06, 4.60 | 7.71, 6.27, 6.82 |
| Read them | 3.37, 3.56, 3.57 | 3.59, 3.49, 3.95 |
| Write 256 MiB in 1 MiB calls | 2.58, 2.08, 2.48 | 0.57, 0.43, 0.67 |
| Read it | 0.69, 0.70, 0.76 | 0.40, 0.31, 0.45 |
| 5,000 writes of 4 KiB | 4.26, 3.43, 3.54 | 0.76, 0.82, 0.78 |
| 5,000 reads of 4 KiB | 1.01, 1.19, 1.13 | 1.05, 1.03, 1.14 |
| 5,000 appends of 100 bytes | 6.33, 6.19, 6.18 | 0.74, 0.76, 0.93 |
| 200 SQLite transactions | 11.41, 10.47, 10.55 | 11.42, 12.18, 11.46 |
| 300 synced random writes of 4 KiB | 2.17, 1.49, 1.33 | 1.13, 1.15, 1.75 |

Small files and SQLite are up to a fifth slower, and once by half. pjdfstest passed its 8,798 cases, and fsx 43,000 operations with mappings and holes. Four SQLite writers on two
mounts kept 600 of 600 transactions. Three jobs had 2,000 files open each on a mount with a limit of 4,096. Nothing ran on NFS.

## A wrong guess in the tests

A test that faults on a mapping hung for good. Its own process served the storage, and a garbage collection had stopped that server while it waited for the
faulting thread. Those tests now turn the collection off.

## The model of three mounts

`TestMountsEqualAModelUnderFaults` first waited for two sweeps between faults. A sweep lists every object through the test's FUSE storage, so the sweeps took
0.3, 1.2, 6, 28 and 71 s, and the test timed out. Sweeps now run beside the faults, which wait only for ordinary collections, and a step follows the previous one after 50 ms, not 5.
It passed 26 of 26 runs, two of them on two cores. Of three planted omissions it caught the missing sync of an object. In three runs each, it missed an ignored upload epoch
and a rename without its commit. `TestSweepBesideAPausedWriterLosesNothing` fails if the server or the client ignores the epoch. The rename shows only with `cache-timeout`, since a
lookup otherwise commits first: `TestRenameOfCachedNamesCommitsEarlierWrites` catches it, as the model now does too.
