# Changes of attributes renewed the turn of a killed mount

## Found by

An independent tester, a model.

## Symptom

A mount of 65ef5a25 could not append to a file for as long as another job called `utime` on it. [Turns](../conditional-commits.md) introduced it.

## Cause

The age of a turn was that of the change time, which `utime` advances without a new version.

## Fix

A turn states its start in seconds, modulo 16. It lasts at most 8.2 s, so a refused write passes within 10 s, and that ends the turn.

## Cost

A turn has 32 random bits instead of 36.

## Test

`TestTurnRefusesUnconditionalWritesUntilItEnds`
