# A stop just after a start makes the next run wait for a lost peer

Open. It loses no data.

## Found by

An independent tester, a model, with random restarts at 4618ab10. ffc79002 has it too.

## Symptom

One of three servers had been down for 10 s. Another was stopped and started, got SIGTERM 50 ms after it had registered, and started again, with a reboot or without.
One or two partitions then had no leader, and `status` asked for `confirm-disks`. With 150 ms or 2 s instead of 50 ms, they served.
Without a reboot, the parent of c2c8e64b passed four rounds, so 1574a0bd has probably reopened that case.

Unlike [a failed start](second-restart-stops-partition.md), this also happens if the peer was fenced long before the first stop.

## Cause

By reading: the short run wins its claim of the clean shutdown and votes. That raises the terms, and so voids the recorded fences. It stops before `Host.reviewCatchUp`, which runs at each tick,
has marked the store as caught up, so `RecordCleanShutdown` writes no record. The next run has neither that record nor fences for the new terms.

## Fix

Untried: run `Host.reviewCatchUp` once more before `RecordShutdown`. That changes when a disk counts as current, and no time was left for an independent test.

## Test

`TestKnownBugStopAfterAStartAwaitsALostPeer` stops the server 50 ms after its start, in virtual time, and showed the bug in 400 of 400 runs. With 20 or 90 ms it showed in 10 of 10 runs each, and with 110 ms or 2 s in none.
`TestSecondRestartKeepsAPartitionAvailable` is the case in which the short run does not reach the managers.
