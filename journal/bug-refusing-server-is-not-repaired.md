# A server that refuses entries or snapshots is neither named nor repaired

## Found by

An independent tester of the fixes, a model.

## Symptom

While one server's checkpoint hung, its partitions kept two copies for 95 s beside a free server. `status` was degraded, but named no server.

## Cause

The bounds on the WAL and on snapshots make a voter lag. Its heartbeats continue, and repair replaces no voter that only lags.

## Fix

Open; none was tried.

## Cost

None.

## Test

`TestKnownBugRefusingServerIsNotRepaired`.
