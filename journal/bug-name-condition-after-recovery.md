# Name conditions passed after a partition recovery

## Found by

A tester of the earlier fixes, a model, by reading.

## Symptom

After `partition recover` had shortened a log, a running client kept an index of the old one, so
`bug-call-acts-on-renamed-file.md` could return until the new log reached that index.

## Cause

The client never lowered the index, and the partition accepted any high one.

## Fix

The partition refuses an index that it has not applied, and the client adopts that of the refusal. One case remains: the first
such call of a client after the recovery, if the rename happens and the new log passes the old index between its lookup and its
request.

## Cost

None.

## Test

`TestConditionWithAnIndexOfALostLogIsRefused`. The scenario was not run with a real recovery.
