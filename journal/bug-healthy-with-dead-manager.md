# `status` is healthy for up to 3.5 s after a following manager died

## Found by

An independent tester of the fixes, a model.

## Symptom

An operator who then stops the leader leaves the managers without a majority. No data is lost.

## Cause

The leader trusts a manager's last heartbeat for 3.5 s, even if its connection has closed.

## Fix

Open; none was tried. One to try: treat a closed connection as down, as for servers.

## Cost

None.

## Test

`TestKnownBugDeadManagerCountsAsLive`.
