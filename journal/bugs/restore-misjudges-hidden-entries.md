# A restore gave an older version, or failed, because of another user's removals

## Found by

An independent tester, a model.

## Symptom

If a colleague had removed the latest version of a file, `trash restore` gave the version before it, with exit code 0. With `--since`, it exited with 1 because of a lock file that another user had removed hours earlier.

## Cause

The servers only counted the entries that the caller may not list. So the client knew neither their names nor their times.

## Fix

A page describes each hidden entry by its sequence, its time and a hash of its name. One selection runs over both kinds, and fails only if it selects a hidden entry.

Marking superseded entries on the server was rejected: each page would scan all later ones.

## Test

`TestRestoreConsidersTheRemovalsOfOtherUsers`.
