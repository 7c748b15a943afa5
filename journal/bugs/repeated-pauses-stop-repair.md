# Repeated pauses of the managers stop the repair of a silent server

## Found by

An independent tester, a model.

## Symptom

With the only manager paused for 2.5 s every 5.5 s, no repair began in 83 s. Commit 65ef5a25 began it after 33 s.

## Cause

Each [interruption](../manager-interruptions.md) discards the reports, and the leader then waits `serverTimeout` for the silent server before it repairs anything.

## Fix

A server whose inherited silence exceeds that timeout is awaited only until a majority has reported and 300 ms have passed without a further first report.
Without that gap, a server that had returned during the pause would be repaired.

## Test

`TestRepeatedPausesDoNotStopARepair` failed 10 of 10 runs before, and passed 40 of 40. Its predecessor showed the bug in one run of four, because its own `status` waited for the reports.
