# An old manager kept running after a rebuild

## Found by

An independent tester, a model.

## Symptom

`TestOldManagersStopAfterARebuild` failed about once in 3,000 runs. The manager had no majority, and so did no harm.

## Cause

A follower defers up to eight commit indexes, and its log stores one only with an entry. In a young cluster, a restarted manager could so have a state without servers, and none to ask for their term.

## Fix

The managers' followers defer no commit index.

## Test

`TestOldManagersStopAfterARebuild`
