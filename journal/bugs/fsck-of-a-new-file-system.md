# `fsck` reported problems in a file system that was being created

## Found by

An independent tester, a model.

## Symptom

One run of the simulation ended with "no partition owns the numbers from 1 on" for a file system whose creation had timed out. The simulation delivers a delayed frame with the next input of its connection, so the request probably arrived during the check.

## Cause

The managers list a file system before its route has a partition.

## Fix

`fsck` waits up to 10 s for the first partition, and reports the problem only afterwards.

## Test

`TestFsckWaitsForTheRootOfANewFileSystem`
