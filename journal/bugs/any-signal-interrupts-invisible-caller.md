# Any signal interrupted a caller outside the mount's PID namespace

## Found by

An independent tester of the mount, a model.

## Symptom

With a 50 ms timer and servers paused in turn, 62 of 4,432 `mkdir` calls failed with `EINTR`, and one of those was applied. The first release has it too.

## Cause

INTERRUPT names no signal, and the mount cannot read the pending signals of a thread that it cannot see. It assumed a fatal one.

## Fix

Such a call becomes interruptible after 10 s, which outlasts a failover. The rest is open: the kernel sends nothing more for SIGKILL, so
ignoring every interrupt would make the process survive it for a whole outage.

In `request_wait_answer` (Linux 6.12), the first signal of any kind queues the only INTERRUPT. After SIGKILL, a request that the mount has read is awaited with no further message.
So a timer and a SIGKILL look the same to the mount, and it must answer both alike.

## Cost

In an outage, SIGKILL takes up to 10 s for such a caller.

## Test

`TestSignalOutsideThePIDNamespaceOutlastsFailover`, `TestKnownBugAnySignalInterruptsOutsideThePIDNamespace`.

## Outcome

Still open. c6f58a9e replaced the expected failure with `TestAnySignalInterruptsInvisibleCallInOutage`, which asserts the `EINTR`.
