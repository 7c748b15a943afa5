# No partition takes all of a mount's shared resources

## Problem

Two of eight servers were killed. One job with a file in a partition without a majority then blocked calls on healthy partitions, until that partition returned.
Timings are from a busy machine.

| Resource | Filled by | Blocked | Before | After |
|---|---|---|---|---|
| The write buffer, 256 MiB | 300 MiB of writes | Every write | Over 30 s | 0.13 s |
| The kernel's 128 background requests | 128 page faults | Every page fault and `execve` | Over 30 s | 0.02 s |

Only the chosen options were built. The others were rejected by reasoning.

## The write buffer

| Option | Against |
|---|---|
| Limit an inode whose commit is slow | A job fills the buffer in less time than a failover takes. |
| A share for each inode | Several files of one partition fill the buffer again. |
| A fixed share for each partition | Two dead servers usually stop several partitions. |
| Drop the bytes of uploaded batches | Reads and the repetition for a new upload epoch need them, and the queue would have no bound. |
| A reserve within the bound | One file would have fewer uploads in flight than before. |
| **A reserve of a quarter beyond the bound** | Up to 64 MiB more memory |

A write beyond the bound is admitted while the rest of the reserve is at least four times what its partition holds. So the first such partition gets 12.8 MiB, and each
lost one takes a fifth of what is left: a write of 1 MiB fits beside about 18 more. Waiters are in order only within a partition, since one queue would let
a lost partition's waiter block all others. One partition alone has the same bound as before.

## Read-ahead

A larger limit only moves the problem. A timeout for every read-ahead would turn the reads from a slow storage into synchronous ones of one page each.
So a read-ahead fails only if it is a second old while 64 others are too. The kernel then reads a needed page with a request that takes no slot and that a signal ends.

FUSE does not mark a read-ahead, and the failure of a synchronous read is `SIGBUS`. A request counts only if it has several pages, its thread has exited, or its thread sleeps in
`folio_wait_bit`. The first of these relies on FUSE having no large folios. A job with 255 faulting threads, half of them with `MADV_RANDOM`, and one with 200 files
of one page each, got no signal, and other programs started in 0.02 s.

Each read into the page cache costs one context and one timer more. A backlog in the kernel drains at 64 requests per second.

## Open

- [Write-back](bugs/write-back-of-lost-partition-blocks-mappings.md) can still take every background request.
- A read-ahead of one page is not recognized for a thread outside the PID namespace, or for one that runs on, as after `POSIX_FADV_WILLNEED`.

## Every kind of request

`TestEveryRequestEndsBesideALostPartition` and `TestEveryRequestEndsBesideStalledStorage` make one call for each kind of request, on a mount with `--timeout` and on one whose callers are killed. They found no new wait.
A job that has begun to exit with a buffered write [ignores SIGKILL](bugs/exiting-job-survives-sigkill.md), which they omit.

A scan's memory levels off once the kernel evicts its inodes. After each of six scans of 19,200 new files and an eviction, the anonymous resident size in MB was 44, 47, 48, 48, 48, 48, and with `cache-timeout` 22, 30, 39, 42, 43, 43.
