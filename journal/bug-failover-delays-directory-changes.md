# Failovers starve directory changes

## Found by

A review of the project's records, by a model.

## Symptom

Each failover delays the rename, rmdir, chmod and chown of directories by 5 s, so repeated ones time them out.

## Cause

A new leader does not know who holds leases, and waits for all.

## Open

No fix was tried, for lack of time. The holders would have to be replicated.

## Cost

None.

## Test

`TestKnownBugFailoverDelaysDirectoryChange`.
