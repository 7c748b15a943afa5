# Moving a directory to a great depth timed out

## Found by

An independent tester of the Go API, a model.

## Symptom

A move to depth 7,290 failed after 30 s.

## Cause

The plan reads each ancestor in turn, and every attempt had 700 ms.

## Fix

An attempt that times out after many reads is repeated with 8 s. That raises the bound about elevenfold, and does not remove it.

## Cost

Such a request can occupy its server for 8 s.

## Test

`TestDirectoryMovesBelowManyAncestors`.
