# A job that exits with 0 loses all its mapped stores over one shared byte

## Found by

An independent tester, a model. Our own fix caused it: [conditional commits](../conditional-commits.md) made a RELEASE abandon write-backs. 65ef5a25 loses nothing here.

## Symptom

A job maps a file, closes the descriptor, stores to its own bytes and to a shared header, and exits. After a cut link of 4 s, during which another mount wrote the header, 1,048,476 other
bytes were lost. With 24 mounts and no fault, 39 of 115 jobs lost their stores. No job got an error.

## Cause

The reply to a write-back waited for 3 s, and the RELEASE then abandoned it as that of a killed job. One superseded byte drops all adjacent dirty pages of such a job.

## Options

| Option | Result |
|---|---|
| Omit only the superseded bytes of every abandoned write-back | Rejected. A retry's store of the value that the file already has leaves no trace, so the killed job's byte would appear amid the retry's output. `TestLateWriteBackIsMergedUnlessItsBytesWereWritten` forbids it. |
| Drop pages instead of extents | Not built. It has the same flaw, and still loses the header's page. |
| Do so unless the process has a signal when the wait ends | Not built. After a `munmap`, the job can be killed later. |
| Chosen: do so if the process is exiting with the code 0 | The same bytes can come from a killed job and its retry, or from two neighbours. Only the end of the process tells them apart. |

## Fix

- A write-back now waits for as long as its commit makes progress, so contention alone abandons nothing.
- When a write-back gives up, the exiting process still waits for the reply, so `/proc` has its exit code. If the one process that closed the handle's descriptors exits with 0, the RELEASE
  calls `ReleaseAfterSuccess`. The merge then omits just the bytes that another client has written. Any other departure from that batch restores the strict rule.
- A job can be run again although it exits with 0, from a handler of SIGTERM or on a machine that is cut off. So the strict rule also applies if most of the changed bytes are superseded.

## Cost

The exit of a job with only a mapping, killed or not, waits for its turn, and no signal ends that wait. Before cluster version 4 there are no turns, so contention is no progress there.

## The same mistake elsewhere

Consecutive ordinary writes of one descriptor share a segment, and are dropped together. They are abandoned only by a signal or `--timeout`, which fail the `close`, so that stays.
The 3 s limit of a FLUSH applies only to a process that a signal ends: contention never abandons the writes of a normal exit.

## What remains

The adjacent stores are still dropped if the stall meets a `munmap`, if several processes have closed the descriptor, if the mount cannot inspect the process, or if another writer of
that file on the mount fails or closes meanwhile. If a job has exited with 0 and its second run has changed at most half of those bytes, that run keeps each byte
that it has changed, but not a store of an unchanged value.

The new test first failed because its job did not wait for its write-back at all, and then replaced a write that followed its exit. Linux 7.3 apparently holds the address space while it resizes
the futex hash for new threads: with that hash disabled, the job waits. So a retry within 3 s is not protected from a job that ends just after it has started threads
(`TestKnownBugExitBeforeWritebackOverwritesRetry`).

## Test

`TestWriteBackThatWaitsForOtherClientsIsNotAbandoned`, `TestStalledWriteBackEndsItsWait`, `TestOnlySuccessfulJobKeepsStoresBesideASharedByte`, `TestWriteBackOfASuccessfulJobLosesOnlySupersededBytes`, `TestKnownBugStalledUnmapLosesAdjacentStores`.
