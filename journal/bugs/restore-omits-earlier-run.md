# The restore of a repeated or concurrent `rm -r` gave a partial tree

## Found by

The author of the rule noted the repetition. An independent tester, a model, found the concurrent case.

## Symptom

After an interrupted and repeated `rm -r`, or one on two mounts at once, `trash restore` exited with 0 and left up to two thirds of the names in the trash.

## Cause

The restore began at the first name of the client whose `rmdir` had succeeded.

## Fix

It also takes the runs that started at the same directory and skipped no file. See [the design](../restore-of-one-removal.md#interrupted-and-concurrent-removals).

## Test

`TestInterruptedAndRepeatedRemovalIsOneRemoval`, `TestRemovalsByTwoClientsInTurnAreOneRemoval`, `TestRecursiveRemovalInAnyOrderIsContinuedByItsRepetition` and
`TestRestoreJoinsTheRunsOfAnInterruptedRemoval`. `TestSelectiveRemovalIsNoInterruptedOne` has the other direction.

## Still open

`TestKnownBugRestoreMisjudgesEarlierRemovals` has three of [the limits](../restore-of-one-removal.md#limits). Joining more runs [revived a journal](restore-revives-earlier-removals.md).
