# A lost partition fails creates in healthy ones

## Found by

A review of the project's records, by a model.

## Symptom

With one partition of 12 down, only 51% to 67% of frames succeeded by a path of depth 7, and none if it was the root partition.

## Cause

Each component needs the partition of its dentry, once the lease on it has expired.

## Open

No fix was tried. Using an expired entry would give stale paths, since a client cannot tell a lost partition from one that only it
cannot reach. Calls relative to a directory continue.

## Cost

None.

## Test

`TestKnownBugLostPartitionFailsPathsThroughIt`.
