# A read-only mount refuses `remount,rw`

## Found by

A developer, a model.

## Symptom

The command fails on a mount that started read-only.

## Cause

Its data directory is not claimed for writing.

## Open

Unmount it and mount it again. See [bug-mount-options.md](bug-mount-options.md).

## Cost

None.

## Test

None.
