# `fs set --trash-retention` succeeded before the partitions had the setting

## Found by

An independent tester, a model.

## Symptom

With one leader cut off from the managers, files that were removed 10 s after the trash was turned on were lost. A retention of 0 that was followed at once by another left the trash as it was.

## Cause

The command waited only for the catalog, while a partition takes the retention from its assignment. A retention of 0 made rows due only for as long as it held.

## Fix

A change of the trash retention or of the inode quota waits until every partition reports the new assignment. From cluster version 4, an assignment with a retention of 0 purges the rows that exist.

## Cost

Such a change exits with 75 while a partition has no leader.

## Test

`TestTrashRetentionIsConfirmedOnlyByEveryPartition`.
