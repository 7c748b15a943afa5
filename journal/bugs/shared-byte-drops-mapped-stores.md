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

## The second fix

That fix missed a `munmap`, a child process that had closed the descriptor, a second job on the mount, an invisible job, and a `write` of most of the bytes. [Now](../late-write-backs.md) another client's `write` costs only its own
bytes in all of those cases. For a conflict with another mapping, the mount asks the job's pidfds at the time of the merge, which covers the first three.

## What remains

A neighbour's mapping and a retry's mapping can send the same write-back, so any rule fails one of them. After a stall, the adjacent stores are dropped if most of the bytes conflict, if the job is invisible, or if another writer of
that file on the mount fails. Otherwise a second run keeps each byte that it has changed, but not a store of an unchanged value.

## Test

`TestWriteBackThatWaitsForOtherClientsIsNotAbandoned`, `TestStalledWriteBackEndsItsWait`, `TestOnlyFailedJobLosesStoresBesideAMappedByte`, `TestInvisibleJobKeepsStoresBesideAWrittenByte`,
`TestStalledWriteBackLosesAdjacentBytesOnlyToAPossibleRetry`, `TestKnownBugStalledMappingIsConfusedWithItsRetry`.
