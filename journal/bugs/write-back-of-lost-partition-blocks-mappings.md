# Write-back for a lost partition blocks the page faults of its mount

## Found by

A developer, a model, while testing the [shared budgets](../mount-shared-budgets.md). It is open.

## Symptom

A job stored 590 MiB in a shared mapping of a file whose partition had no majority. It did not exit after SIGKILL, and a program in a healthy partition had not started after 30 s.

## Cause

Once the write buffer is full, each write-back waits for space, and holds one of the kernel's 128 background requests. No signal interrupts it.

## Attempt

The limit for read-ahead does not carry over: the kernel never repeats a failed write-back, so the stores would be lost. The reserve of the buffer keeps `write` going for other partitions, but frees no request.
A fix needs the changed bytes and their bases outside memory, as the clean copies of pages are. That was not built. Spilling the queued batches to the storage, as an append does, would free all but the first
of each file, which its commit is using. So a job with some dozens of mapped files would block the mount as before.

## Test

`TestKnownBugWriteBackWaitsForLostPartition` in `contents` shows the wait. It uses no mount, since nothing could end that job.
