# `partition recover` is refused during an upgrade

## Found by

A review of the manual, by a model.

## Symptom

At cluster version 1, a partition without its majority stays unavailable until the upgrade is finished. The error names the steps.

## Cause

It is the cost of [a fix](recovery-during-upgrade.md): such a recovery could delete a file that had another name.

## Open

Allowing it with a warning was the earlier behaviour, and lost that file. The fence and the repairs need log fields at which a replica of the
first release stops, and such a replica would ignore a fence outside the log. No further fix was tried.

## Test

`TestKnownBugRecoveryIsRefusedDuringUpgrade`. `TestRecoveryWaitsForTheEndOfTheUpgrade` follows the steps.

## Outcome

Mechanism replaced in c36e53f1: the managers raise cluster version 1 at once, so that refusal is deleted.
