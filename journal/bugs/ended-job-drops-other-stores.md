# The end of a job dropped stores that no retry had replaced

## Found by

An independent tester, a model, in its review of [the watch of jobs](../late-write-backs.md). No release has it.

## Symptom

Neither form needs a fault.

- A shell opened a file, started a background process and exited. Another process of that mount then lost its stores, also after `msync`: those to bytes that another mount had just written, and all of them after any truncation. 9 of 9 files.
- A job started threads and exited with 0. It lost all stores if another mount had just truncated other bytes, or if one of 65ef5a25 had compacted the file. 16 of 16 jobs.

## Cause

One handle with an ended job gave a departure to each write-back of the inode, for as long as it stayed open. And a departure assumed a retry behind each truncation and each unexplained extent, whatever the exit code.

## Fix

- There is no departure while any job of the inode runs.
- A process leaves its job when its exit flushes the handle, which writes back its stores, or 10 s after its end. A job without processes counts as running. That covers a daemon which stores through an inherited mapping.
- Without a stall or a failure, a truncation removes only its own bytes, and an extent that has only the former values is no conflict.

Not built: asking `/proc/ID/maps` at each `close` whether a mapping remains. It is slow for a large process, and misses a child that has inherited one.

A second tester broke the first form of this fix three times.

| Find | Fix |
|---|---|
| A daemon's `system(3)` closed the inherited descriptor, became the job's only process, and ended it | A job stays running after its expiry, or after an exit that leaves no process which has read a page |
| A reading worker's exit with 0 in a stall dropped the stores of its parent's `msync` | Only a failed worker counts, and none while an FSYNC waits (`TestOnlyFailedMappersCount`) |
| A killed job expired during a cut of 20 s, and overwrote its retry | Only a poll that succeeds, of a file without buffered writes, counts toward the 10 s. This has no test, since one would take over 10 s. |

## Cost

The late write-back of a killed job overwrites its retry again if another process of its mount has the file open for reading and writing, as in 65ef5a25. Nothing shows whose stores a page has, and a running process can confirm its own.
Without a stall, the late write-back of a job that has not failed also overwrites a later `write` of only the former values (`TestKnownBugLateWriteBackOverwritesAWriteOfFormerValues`).
A daemon whose parent closed the descriptor before its exit still counts as ended for 10 s, unless it reads a page, syncs or closes. A `close` of a file with cached pages reads `/proc/ID/status`.

## Test

`TestDescriptorWhoseOpenerHasExitedLosesNoStores`, `TestEndedJobExpiresWhileItsHandleStaysOpen`, `TestEndOfAJobWithoutAStallDoesNotAffectItsNeighbour`, `TestSuccessfulJobLosesOnlyBytesThatAnotherClientHasChanged`.
