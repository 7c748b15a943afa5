# `chmod` and `mv` through a new mount waited until the cluster version rose

## Found by

An independent tester, a model.

## Symptom

With one server of a version 2 cluster down and the others upgraded, some calls of a new mount never returned.

## Cause

An upgraded server states a generation at version 2 too, and the mount sends it back. The server refused each mutation with a generation until version 3.

## Fix

Below version 3 every inode has the initial generation, so the server drops it from the mutation.

## Test

`TestMountWorksWhileAServerHoldsTheVersionAt2`.
