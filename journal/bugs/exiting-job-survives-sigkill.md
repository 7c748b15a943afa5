# An exiting job survives SIGKILL during an outage

## Found by

An independent tester of the mount, a model.

## Symptom

A job that exited from its SIGTERM handler, with a written file open, remained until the servers were back.

## Cause

Its exit waits for FLUSH, which commits the size. The kernel discards signals for an exiting process (`prepare_signal`): after SIGKILL, `SigPnd` and
`ShdPnd` in `/proc` were empty. So the mount cannot learn of the signal.

## Fix

If the exit status in `/proc` names a termination signal, such as 143, FLUSH returns after 3 s. The commit and the unlocks follow later.

Other exit codes are open. A timeout for every exit was rejected: a job could then end normally before its output is visible on other
mounts. `--timeout` bounds that wait.

## Cost

Such a job's last writes can become visible after it has ended.

## Test

`TestTerminatedJobExitsDuringOutage`, `TestKnownBugExitingJobSurvivesKill`

## Outcome

Still open. c6f58a9e replaced the expected failure with `TestExitingJobWaitsForItsCommit`, which asserts the wait.
