# Repeated pauses of the managers stop the repair of a silent server

## Found by

An independent tester, a model.

## Symptom

With the only manager paused for 2.5 s every 5.5 s, no repair began in 83 s. Commit 65ef5a25 began it after 33 s.

## Cause

By reading: each [interruption](../manager-interruptions.md) discards the reports, and the leader then waits `serverTimeout` for the silent server before it repairs anything.

## Fix

Open; none was tried. The leader could skip the wait for a server whose inherited silence already exceeds that timeout.

## Test

`TestKnownBugRepeatedPausesStopARepair` shows it in about one run in four.
