# A repeated prepare was refused behind its own first request

## Found by

A developer, a model, in repeated runs of `TestDumpWithUnevenCommitsIsOneCut`.

## Symptom

With syncs of 950 ms and continuous dumps, a rename failed with `ErrUnavailable` in 1 of 150 runs, after the client's 30 s. The longest rename of a run often took 21 to 24 s.
Those are virtual times, so the load of the machine changes only the order of goroutines.

## Cause

Traces of the longest renames showed two causes.

- A prepare that waits for a freeze and two slow commits can outlast its request, and the coordinator repeats it. The participant queued the repetition behind the ticket of the first
  request, or behind operations that waited for its intent, and refused it. The transaction aborted after 8 s, and its next attempt waited up to 5 s for its own intents.
- To even out the counts, the managers moved the leader's replica of a partition whose other two voters had slow disks. Each transfer of the leadership timed out,
  and the election took up to 13 s.

## Fix

- A prepare needs no turn if an earlier request of its transaction has had one, or has left an intent.
- The balancing of counts and of leaders skips a partition whose majority needs a slow disk. Repairs and moves by size do not.

| Version | Runs | Longest rename of a run: median | 90% | The four highest | Failed |
|---|---|---|---|---|---|
| Before | 150 | 13.3 s | 17.1 s | 21.9, 22.8, 35.2, 40.8 s | 1 |
| Before, with traces | 160 | 13.3 s | 18.0 s | 21.8, 22.8, 23.8, 23.8 s | 0 |
| The first change | 300 | 13.3 s | 16.2 s | 22.8, 24.7, 26.6, 33.2 s | 0 |
| Both | 400 | 13.3 s | 16.1 s | 18.1, 19.0, 20.0, 25.6 s | 0 |

The test dumps without a pause, so the slow partitions are frozen for much of the time. The rename of 25.6 s was a batch that had to be repeated, and spanned three dumps.

A later series of 100 runs passed, with a median of 12.3 s, 16.1 s at 90%, and at most 19.0 s. Traces of the three longest renames show no lost turn. Each attempt at a cut takes 4.7 to 7.6 s,
and the next follows within a second. The resolve of the worker's previous rename, the reads and the commits each wait for one of those freezes, so a rename spans two or three cuts.
In two of the three, a leader also changed during an attempt.

## Cost

The counts stay uneven for as long as such partitions are the only ones that could move.

## Test

`TestRepeatedPrepareKeepsItsTurn`, `TestBalancingSkipsThePartitionsOfASlowMajority`
