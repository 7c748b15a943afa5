# A repair empties the trash

## Found by

An independent tester.

## Symptom

After the loss of one of four servers, the others reached 90 to 92%, and 277 MiB of trash became 55.

## Cause

Snapshots were admitted up to the mark that purged everything, and each measurement overwrote the reservation of an installation in progress.

## Fix

A reservation lasts until its installation ends. While there is trash, snapshots are admitted up to 85%, and one that waits has room purged for it. Now 245 MiB become 160 to 168. The budget of three servers would hold about 190; [a later fix](repair-purges-too-much.md) closed most of that gap. See [memory by use](../memory-accounting.md).

## Test

`TestInstallationKeepsItsMemoryAcrossMeasurements`, `TestTrashMakesRoomForAReplica` and `TestTrashSurvivesRoutineEvents`.
