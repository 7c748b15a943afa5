# A mount that is paused for 90 s loses its open, unlinked files

## Found by

An independent tester of the mount, a model.

## Symptom

After SIGSTOP for 100 s, a read of such a file gave `ESTALE`.

## Cause

The retention ends with the client's session. The servers cannot tell a pause from a crash, and a longer session only moves the limit.

## Fix

Reads now work, as for [any deleted file](bug-replaced-file-is-stale.md). Writes still fail with `ESTALE`, and so do reads if the file had
uncommitted writes at the pause. Serving those needs a size protocol without the servers, which was not attempted.

## Cost

None.

## Test

`TestKnownBugSilentClientLosesRetainedInode`, through the Go API in virtual time.
