# Moves to another partition fail at the memory limit

## Found by

An independent tester of the fixes, a model.

## Symptom

531 of 1,000 renames with unchanged names gave `ENOSPC`. The first release takes them all.

## Cause

[The bound on dentries](bug-renames-pass-memory-limit.md) counts what the destination gains, but not what the source frees on the same servers.

## Fix

Open; none was tried. The bound stays, since the error loses nothing, while a server that passes its limit can be killed.

## Cost

None.

## Test

`TestKnownBugMovesFailAtTheMemoryLimit`.
