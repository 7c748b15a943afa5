# A distant writer starved while other mounts rewrote the file

## Found by

An independent tester, a model.

## Symptom

With a round trip of 50 ms, `echo >> file` took 15 s beside two mounts that looped over `O_TRUNC`. The first version of conditional commits had caused this.

## Cause

Each truncation refused its attempt.

## Fix

A commit that is refused twice requests a [turn](../conditional-commits.md).

## Test

`TestBusyFileDoesNotStarveADistantClient`, `TestEachOfManyWritersOfOneRangeCommits`.
