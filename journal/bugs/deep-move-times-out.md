# Moving a directory to a great depth timed out

## Found by

An independent tester of the Go API, a model.

## Symptom

A move to depth 7,290 failed after 30 s.

## Cause

The plan reads each ancestor in turn, and every attempt had 700 ms.

## Open

An attempt that times out after many reads is repeated with 8 s. That raises the bound about elevenfold, and does not remove it.

Reading up to 512 consecutive ancestors of one partition in one request was built and undone. A chain that is created quickly
is spread over the partitions, and a move to depth 1,200 with round trips of 20 ms still failed. Some bound must remain, since a move locks
every ancestor and a log command has at most 4 MiB.

A prototype that kept the reads of a timed-out plan for the next attempt completed the move of the test in 22 s, which exceeds that test's timeout.
It was dropped: it needs a cache with its own bound and invalidation, and the bound on the command would remain.

## Cost

Such a request can occupy its server for 8 s.

## Test

`TestDirectoryMovesBelowManyAncestors`, `TestKnownBugMoveBelowTooManyAncestorsTimesOut`.

## Fix

A plan that reads more than 2,048 ancestors, the most that one path can name, commits `ENAMETOOLONG` in a decision without participants.
A bound of 1,024 was considered, since 8 s cover it at round trips of up to 7 ms instead of 3.9 ms, but it refuses directories that a
path can reach. On a slower network a move below 2,048 ancestors still times out. Moves to a greater depth, which succeeded on fast
networks, are now refused. `TestMoveBelowTooManyAncestorsIsRefused` replaces the test of the known bug.

The plan now has no timeout, and the client's repeated requests join it ([the design](../transaction-progress.md)). So only the client's timeout bounds a move on a slow
network: `TestMoveBelowManyAncestorsCompletesOnSlowNetwork`.
