# `status` forgot a shortened trash after a restart or a move

## Found by

The author of the budget noted the restart. An independent tester, a model, found the move.

## Symptom

After a restart or a drain of the server that had purged it, a trash was reported as complete until the next purge.

## Cause

The time of the latest purged removal was in that server's memory.

## Fix

The command of a purge stores it in the partition, from cluster version 4, and each replica's server reports it. `status` names the one whose trash is nearest to its budget.

## Test

`TestShortenedTrashIsReportedAfterARestart`.
