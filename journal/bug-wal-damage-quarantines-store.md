# A damaged WAL quarantines its whole store

## Found by

A developer, a model.

## Symptom

Every replica of that store leaves service.

## Cause

Only damage to a checkpoint is confined to one replica.

## Open

No fix is recorded. See [bug-checkpoint-damage-quarantines-store.md](bug-checkpoint-damage-quarantines-store.md).

## Cost

None.

## Test

None.
