# Transactions time out if every commit takes 1.5 s

## Found by

A tester's lead, that renames timed out while one disk was full and another slow. A developer, a model, reproduced it in virtual time.

## Symptom

Four callers keep exchanging separate names between two partitions. With one disk of three full and another at 1.5 s per sync, a call fails
after 30 s in 20 of 20 runs. At 900 ms the longest call takes 18 s. Two disks at 1.5 s fail too.

## Cause

Every commit needs the slow disk. A prepare that waits for several syncs exceeds `slowPrepareTimeout`, 3 s, and the transaction starts
again. That is only part of the cause.

## Attempts

Open. With a timeout of 8 s, 5 of 20 runs still failed. That was not kept, since a coordinator would also wait that long for a lost
participant.

## Test

`TestKnownBugSlowMajorityFailsTransactions`.
