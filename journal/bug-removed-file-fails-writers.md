# A file that another client removes gives its writers `ESTALE`

## Found by

A developer, a model.

## Symptom

Writes fail, and so do reads if the size had changed unseen.

## Cause

The servers retain an inode only for the client that removes it.

## Open

Only reads at an unchanged size are fixed. See [bug-replaced-file-is-stale.md](bug-replaced-file-is-stale.md).

## Cost

None.

## Test

None.
