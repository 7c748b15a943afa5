# Managers reported an outage after their own pause

## Found by

An independent tester, a model.

## Symptom

After SIGSTOP of all managers for 12 s, `status` and the dashboard showed every server as down and hundreds of partitions without a leader, and advised
`partition recover --accept-data-loss`. The metrics, the check that permits a recovery, and the abandonment of new partitions read the same state.

## Cause

The leader kept its term, and so its controller. That forgave the missed heartbeats, but not the connections that the servers had closed after their timeouts.
The dashboard also took the timeouts of a poll that spanned the pause for failures of the servers.

## Fix

The leader [discards its controller](../manager-interruptions.md), and collects the reports again. The dashboard repeats a poll that has outlasted its timeouts.
Its table of partitions and `fs list` wait for the reports too.

## Cost

A pause of 2 s costs what a failover does: one full report from each server.

## Test

`TestPauseOfTheManagersIsNotReportedAsAnOutage`, `TestServerThatDiesDuringAPauseOfTheManagersIsReportedAndRepaired`, `TestPollThatSpansAPauseIsRepeated`.
