# A dump empties the trash

## Found by

An independent tester.

## Symptom

During a dump of 35 s, the trash fell from 141 MiB to 5, and the resident size did not.

## Cause

The cut kept the purged pages, so the purge never reached its goal.

## Fix

The purge follows the pages of the replicas themselves. Now 135 MiB become 133. See [memory by use](../memory-accounting.md).

## Test

`TestSlowDumpPurgesNoTrash`.
