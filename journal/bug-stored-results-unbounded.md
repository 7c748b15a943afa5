# Stored results can take a server to its memory limit

## Found by

A review of the project's records, by a model.

## Symptom

Mutations under ever new client ids each leave a result for 60 to 90 s. Nothing bounds them until the server has reached the
limit, where creates fail for every file system on it.

## Cause

The bound per partition applies only at the memory limit.

## Open

Two fixes were tried and undone, since both refused ordinary jobs: see `bug-finished-batches-block-creates.md`. A fix needs the
real size of the results, and a client that acknowledges its last ones.

## Cost

None.

## Test

`TestKnownBugStoredResultsGrowUpToTheMemoryLimit`.
