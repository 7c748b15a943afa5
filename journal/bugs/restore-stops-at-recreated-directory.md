# A restore gave nothing, with exit code 0, after a job had created the path again

## Found by

An independent tester, a model.

## Symptom

After `rm -rf shots/010` and `mkdir -p shots/010/frames`, `trash restore` of `frames` restored 0 names, and `trash list` was empty.

## Cause

The search ended at the first match below a live ancestor, and a live directory without any removed version counted as a match.

## Fix

The search goes on until it finds a removed version, and the restore covers every match.

## Test

`TestRestoreFindsADirectoryWhosePathWasCreatedAgain`.
