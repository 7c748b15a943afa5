# Grants: a coherent kernel cache for directories

## Problem

After [the plans](mount-plans.md), a call is one server read, but still two FUSE requests for each directory of its path: 1,088 for a frame. A FUSE server that does no
work reaches 320 frames/s with that many. So the kernel must skip requests, and no answer may get older.

## Options

The start of a path never has a timeout, so each call sends one GETATTR first. The mount then reads the whole path from a server, and can correct the kernel before it replies.

| How a differing dentry ends | Verdict |
|---|---|
| `INVAL_ENTRY` | It needs the lock of the parent, which the caller can hold during that GETATTR. Each way around that deadlock needed another rule. |
| `INC_EPOCH` (Linux 6.16) | It needs no lock, but the kernel then discards every dentry: working directories lose their paths, and mounts below are detached. |
| `ESTALE`, after which the kernel revalidates | A caller that the mount cannot inspect may be in `fstat`, which does not retry. |
| **Timeouts of 8 to 64 ms, which the mount waits out** | Chosen. It needs no notification, and a mistake in the other rules lasts for one timeout. |

The wait reads the clock from which the kernel takes those timeouts, on the same machine. If that clock stops, a call waits. No clock of another machine is involved.

| What gets a timeout | FUSE requests per frame |
|---|---|
| Nothing | 1,088 |
| In effect only dentries, since any directory that a call had ever changed or ended at lost the other grant for good; 8 ms | 686 |
| The same, up to 64 ms | 666 |
| **Dentries and attributes, each with its own count** | 380 |

## Rules

1. A directory gets a grant after 256 reads have found it under one name with equal permissions. The timeout grows by 32 µs with each, so waits stay a small share of the time.
2. The GETATTR at the start of a path, after a dot and after a symbolic link compares the grants up to the next such point with the plan. It ends each that differs, and
   each that would hide a request which the cursor needs: the last name's, and the check of a parent that changes.
3. A directory that may be a descriptor, a working directory or a mount point never gets its attributes granted, nor does its parent. That lasts until the kernel forgets it, since
   `/proc/self/fd` duplicates a descriptor with no request. Its GETATTR continues a call only if the paths in the caller's memory are unchanged and do not start there.
4. A call whose walk is not certain ends all grants: an unknown call, `execve`, `openat2`, a path through `/proc` or an outer link, a retry, a refused search, and a lookup that leaves the plan.
5. A count that began during a call leads to no grant until that call has ended, since that call did not compare it. A sweep reads `/proc` to see those ends. One caller that
   cannot be inspected so ends grants for the life of the mount.
6. A timeout starts when the caller handles the reply. Its next request shows that, or else its having run.

Rule 3 first cost more than it should. `RESOLVE_CACHED` fails whenever anything on the machine is mounted meanwhile. Such a call counted as unknown, and its directories as descriptors
for good: 590 to 678 requests per frame beside other tests. The mount now repeats that resolution. And `realpath` ended every grant of its path, although the kernel refuses the
`readlink` of a directory by itself. Leaving those grants took one compilation from 3,550 requests to 2,310.

## Checks

- Planted bugs, each caught by `grants_test.go`: no comparison of names, no GETATTR at the end of a path, none after a dot or a link, no wait for an unknown call, and a grant to a descriptor.
- Omitting the comparison of permissions was not caught. The servers refuse the read of a path that the caller may not search, and the kernel asks again before it refuses.
- A build that grants 40 ms at the first crossing passed the 96 tests of paths, permissions and renames. On it, five readers made 60,000 calls of nine kinds beside 477 exchanges and
  changes of their ancestors through two mounts, with 2,700 waits and no stale result.
- With grants of 300 ms, 29 single calls after another mount's change were current: through a mount below, overlayfs, a bind mount, `O_PATH` descriptors and `/proc`. These are not tests of the project.
- Rules 5 and 6 have unit tests. `TestCallThatStallsInTheKernelPreventsNewGrantsButNoRevocation` stalls an `open` at a lease, between its LOOKUP and its OPEN, and fails without rule 5.
  No test stalls a thread before it has handled the reply with its grant.

## What it does not gain

Short and relative paths, as of `find`, `git` and `tar`, have no directory to skip. `mkdir -p` of coreutils enters each ancestor, which then saves one request and not two.
A path that another thread [rewrites during the call](bugs/rewritten-path-gives-former-times.md) can now also use a grant that was not compared.

## Results

On an idle machine with 32 cores, three runs gave 112 to 123 frames/s, against 70 to 80 in an earlier series without grants. I had expected over 200, since the requests fell to a third.
The mount still took 31 ms of CPU time per frame there, and 13 ms on four busy cores, where it reached 129 frames/s. So waking idle virtual processors costs more than the work, and a call
of five requests and one server read has about as many wake-ups on the servers' side as in the kernel.

The other programs gain nothing from grants. Their geometric mean was 2.2 times 1bb32ed, where the earlier series had 2.4. One of the three runs lost 15 s of processor time to the host.
What bounds them, from the medians:

| Program | Waits | Time for each | For 6 times 1bb32ed |
|---|---|---|---|
| `ls -l` of 1,000 | 2,000 calls with one read each | 0.46 ms | 0.08 ms |
| `rm -r` of 250 files | At least 250 reads and 250 commits | 2.4 ms for both | 0.57 ms, less than one commit on an idle cluster |
| `tar x` of 250 | At least 250 reads, 500 commits and 250 synced objects | 6.3 ms for each file | 2.0 ms |

So that goal needs answers without a server read, which is `cache-timeout`, and mutations that return before their commit.

The tester's find is in [its own entry](bugs/refused-call-hides-next-path.md).
