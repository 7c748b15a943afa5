# Contended transactions starve on slow disks

## Found by

A tester's lead, that renames timed out while one disk was full and another slow. A developer, a model, reproduced it in virtual time.

## Symptom

Four callers keep exchanging the same two names between partitions. With one disk of three full and another at 300 ms per sync, a call
fails after 30 s in 20 of 20 runs. On separate names the longest call takes 4.5 s. Two slow disks have the same effect, at 100 ms in one
run of three.

## Cause

Not confirmed by a trace. [The earlier transaction wins a conflict](bug-opposed-transactions-livelock.md), but each attempt takes a new time,
so a call gains no priority by waiting.

## Attempts

Open. A backoff from 300 ms to 2 s still failed in 20 of 20 runs. A priority that lasts across attempts was not tried: it needs a new field
in the log, since the time of a transaction is also that of its changes.

## Test

`TestKnownBugContendedTransactionsStarveOnSlowDisks`.
