# After SIGTERM, a mount dropped buffered writes although its commits completed

## Found by

An independent tester, a model. 65ef5a25 has it too.

## Symptom

With syncs of 250 ms on the servers, a mount exited with "no commit completed for 3s" and lost 151 of 335 MiB that no `fsync` had confirmed yet. A commit had completed every 0.5 s.

## Cause

The mount took uploads and closed files for progress, but not commits. A full buffer is uploaded at once, and then committed one object at a time.

## Fix

Commits count, and so do the answers that a commit gets while it waits for its turn. The second has no test. A single commit of over 3 s still ends the wait, since it looks like an outage.

## Test

`TestTerminationWaitsForASeriesOfSlowCommits`.
