# A repair purged about 15% more trash than the budget required

## Found by

The author of the budget, a model, in a measurement.

## Symptom

After the loss of one of four servers, the others held 197 and 214 MiB of trash in two runs, with a budget of 230.

## Cause

The first guess was that each server makes room at the same time, but the worse run had no waiting snapshot. A server measures its excess and then selects rows, which takes the lock of a replica
for each step. An earlier purge, or that of another server, went on meanwhile, and the selection skipped those rows without counting them. So a large excess was purged nearly twice.

In a soak, a waiting snapshot also had room purged beside one that was being installed, whose older trash would have made that room: the budget fell from 119 to 102 MiB.

## Fix

The selection starts at the oldest row of the measurement, and counts the rows that have left since. A snapshot purges nothing while another is being installed. Two runs then ended with 221 and 222 MiB.
With the second change alone, a run still ended with 197.

## Test

`TestPurgeCountsTheRowsThatLeaveWhileItIsPlanned`, `TestWaitingSnapshotPurgesNothingDuringAnInstallation`.
