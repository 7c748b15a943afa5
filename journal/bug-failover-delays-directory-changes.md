# Failovers starve directory changes

## Found by

A review of the project's records, by a model.

## Symptom

Each failover delays the rename, rmdir, chmod and chown of directories by 5 s, so repeated ones time them out. The first create in
a directory with a name filter waits as long.

## Cause

A new leader does not know who holds leases, and waits for all.

## Open

No fix was tried. The holders would have to be replicated, with a commit per grant. Turning name filters off would remove the wait
of creates, but send every probe of a search path to one leader.

## Cost

None.

## Test

`TestKnownBugFailoverDelaysDirectoryChange`, `TestKnownBugFailoverDelaysCreateUnderNameFilter`.
