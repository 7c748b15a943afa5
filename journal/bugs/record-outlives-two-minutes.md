# A change of leader kept the records of unused paths for over two minutes

Found by an independent tester. A chmod needed a lost partition that had last served the path 127 s earlier.

## Cause

A record needed two sweeps, and each new leader delayed its first by a minute. The interval was also what kept a copy for a minute after its use.

## Fix

The holder measures that minute. From cluster version 4, a leader sweeps at the start of its term and then every 25 s, which is 2.4 times as many messages.

## Test

`TestUnusedRecordsAreReleasedAcrossChangesOfTheLeader`, `TestCopyOutlivesItsLastUseByAMinute`.
