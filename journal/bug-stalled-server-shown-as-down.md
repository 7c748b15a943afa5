# `status` can show a server with a full or stalled disk as down

## Found by

An independent tester, a model.

## Symptom

A running server is counted among those that are down.

## Cause

A stalled server sends no heartbeats.

## Open

No fix is recorded. See [bug-idle-leader-on-stalled-disk.md](bug-idle-leader-on-stalled-disk.md).

## Cost

None.

## Test

None.
