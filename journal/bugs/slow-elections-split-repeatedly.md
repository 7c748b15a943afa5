# Elections on slow disks split for several terms

## Found by

A failure of `TestEveryMutationCompletesAloneWithHighLatencies` with syncs of 3 s, where a rename took over 60 s. It did not repeat in about 450 runs, but traces of the slowest showed the same wait.

## Cause

A transfer of a leadership coincided with the start of the slow syncs, and failed. The timeout of a slow election begins at 1 s and doubles with each term, while a vote takes 3 to 6 s.
So two candidates cancelled each other's elections for three terms, and the partition had no leader for about 25 s.

## Fix

The timeout is at least twice this store's longest recent sync, which counts for up to 5 s.

| Longest mutation of a run, with a median of 24 s | Runs | The three highest |
|---|---|---|
| Before | 197 | 48, 51, 57 s |
| The leader of a transfer waits for a slow target. No test failed without it, so it was dropped | 272 | 45, 48, 51 s |
| Both | 355 | 48, 48, 51 s |
| Only the timeout | 531 | 45, 48, 51 s |

Most of the remaining long calls run their transaction twice, because the first ends with a stored `ECANCELED`. By reading, a repeated request whose path is refused stores that, although the
job of the first request is running. It could join the job instead. That was not built.

## Cost

For 13 s after a slow sync, a replica repeats a failed election only after up to 15 s, if another voter's disk is slow too.

## Test

`TestElectionAfterSlowSyncsTakesOneTerm`
