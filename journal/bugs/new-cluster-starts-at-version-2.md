# A new file system was refused as one of an earlier release

## Found by

An independent tester, a model.

## Symptom

The steps of the README failed in 2 to 16% of the runs when they were pasted, and always if a manager of a new cluster was down during `fs create`.

## Cause

A new cluster started at version 2, and rose only while every daemon was live. A root that was created before then had the generation of an earlier release.

## Fix

The first `fs create` has the version raised, and waits for that, unless a daemon has stated an earlier one. It does not wait for daemons that are down, since the cluster holds nothing yet.

Raising at the managers' first election was rejected: an empty state may be about to be replaced by a rebuild, whose servers can be older.

## Test

`TestFirstFileSystemOfANewClusterHasTheCurrentVersion`, `TestStepsOfTheReadmeWorkWhenPasted`.
