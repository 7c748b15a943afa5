# Write-backs that follow the end of their job

## Problem

[Conditional commits](conditional-commits.md) assumed that an exiting process waits for the write-back of its mapping. It does not if anything else holds its address space, or if the kernel copies
pages for their write-back. So [a killed job overwrote its retry](bugs/exit-before-write-back-overwrites-retry.md). And one read of `/proc`, at the instant when a write-back gave up,
decided whether [a shared byte dropped the adjacent stores](bugs/shared-byte-drops-mapped-stores.md). It was wrong for a `munmap`, a child process and a second job.

The aim was one rule that needs no knowledge of processes.

## No such rule exists

A write-back has the bytes of pages. It has neither a process nor the time of a store. Each pair below sends the same requests, and needs different results.

| | First history | Second history |
|---|---|---|
| Order | Another mount writes a byte. The job stores to it, and unmaps. The store must win. | The job stores, and is killed. Its retry writes the byte, and the write-back follows. The write must win. |
| Unchanged values | The job stores `new` over `old`. A neighbour's mapping stores `R`. The file must be `Rew`. | The same job. Its retry's mapping stores `Rld`. The file must be `Rld`. |

Only the end of the job separates the first pair. Nothing separates the second, since a job can be run again after any exit code. But that pair needs a mapping on both sides: a `write` names its bytes.

## Options

| Option | Result |
|---|---|
| Never replace a byte that the view lacked, whoever has stored | Built, as a job that has always ended. It protects every retry, also an invisible one. But a running program loses its `munmap` after another mount's earlier write, without any fault (`TestUnmapReplacesEarlierWriteOfOtherMount`). |
| That, and commit the withheld bytes at a later `fsync` or `close` | Not built. A `munmap` and an exit send neither. |
| Read the version when a write-back arrives, and replace what that has | Not built. The write-back can arrive after the retry's commit. |
| Compare only values, with the clean copy | Not built. It misses a retry's `write` of the former value. |
| Wait for the commit without a limit unless the job is killed | Not built. No signal ends that wait, and it keeps one of the kernel's 128 background requests. |
| Chosen: watch the processes, and merge by byte | Below. |

## Design

- A `Job` is the processes that have opened, closed or synced a writable, mappable handle, or read a page through it. The mount has a pidfd of each.
- Before the view adopts another client's version, it checks each job. One that still runs has no retry in that version. Once all jobs of the inode have ended, they depart with the former view. The queued write-backs
  get that departure, and so do later ones, until the stale pages have been dropped. That drop writes back whatever the job has stored. No clock takes part.
- A process whose exit has flushed the handle leaves its job, since no store of it is left. So does one that has ended 10 s before: the handle then has an unknown holder.
- After a departure, a merge omits the bytes that another client has written. If that was a `write`, the file equals that of a local disk, however the job has ended.
- Only a conflict with another mapping asks for the exit code, at the time of the merge. The range is dropped if the job has failed. After a stall, so it is if the code is unknown, or if most of the bytes conflict.

This replaces `ReleaseAfterSuccess`, the closer's id, the read of `/proc` at a timeout, and the second comparison of merged ranges.

## What failed

A stress test found the last two, and a reading of the code the first. It ran jobs that start 32 threads, store to their own bytes and to a shared header, and exit with 0, on 12 mounts or three at a time on 4.

- A merge copies other clients' bytes, and marked its whole range as a conflict for later batches. The next job of that mount would have lost its own bytes. Now only the ranges of a `write` are marked.
- Each open handle got the error for an omitted byte, so the next job's `close` failed within 36 jobs.
- The omitted header was a failed commit: 395 errors in the log for 679 jobs, after which `sync MOUNTPOINT` would fail. Without a stall, an omission of only written bytes is now a warning.

## Cost

- A store whose write-back follows the end of its process no longer replaces a byte that another mount has written in the second before. That is the first history above. It already needed a lock or a `stat`, and the second history loses synced data.
  A truncation in that second drops all stores of such a write-back if its job has failed. [The first version](bugs/ended-job-drops-other-stores.md) lost more.
- One descriptor for each process with such a handle, and a `poll` of it for each version of another client. No request.
- The exit code of a process that its parent has collected needs Linux 6.15. The write-back of a mount of 65ef5a25 has no mark, so it can count as a `write` of its range.
- The code has grown by about 300 lines.

Jobs of the stress test in 30 s, on 12 mounts and four cores, in alternating runs: 1,377, 1,395 and 1,476 before, and 1,273, 1,288 and 1,365 after. None lost a byte of its own.
Each of their merges now compares bytes, and most omit the header and then drop the file's pages.

## Planted omissions

Each failed a test: the check of the jobs; that check before a commit of this mount; the departure of later write-backs; adding own commits to it; its end at a drop of pages; dropping pages that
equal the file; the process that has opened the handle; the status of a zombie; the distinction between a `write` and a mapping.
