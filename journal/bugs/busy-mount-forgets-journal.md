# A restore rolled back a SQLite transaction during which the mount was busy

## Found by

An independent tester, a model.

## Symptom

With 3,000 creates in another directory during their transactions, 6 of 10 databases lost the committed row after `trash restore --since`.

## Cause

The mount kept its creations in a hashed table, in which any later one could take a journal's slot. That journal's unlink was then not marked as temporary.

## Fix

The records are exact, and last until the kernel forgets the inode. See [the design](../restore-of-one-removal.md#exact-records-of-creations).

## Test

`TestJournalStaysTemporaryOnABusyClient`.
