# The time for many mounts to rewrite one file grows with the square of their count

An independent tester, a model, had each mount run `echo status > file` once, at the same time. With replies delayed by 20 ms, 24, 48 and 96 mounts took 3.5, 11 and 48 s
on a busy machine; 65ef5a25 took 1.1 s for 96. No call failed or gave a wrong answer. [Conditional commits](../conditional-commits.md) introduced it.

Turns form no queue (`negotiateTurn`). After each commit, every waiter sends its change or the request of a turn, and it polls while it waits. In virtual time, each of 8 writers
sends about 10 requests, and each of 32 about 45.

## Fix

A commit that is refused in its own turn, or that meets another's, sleeps for a random time before it reads the version again. That time is at most twice the time since its
first conflict, and at most 1 s. The bound grows until few attempts meet, so no client needs the count of the others.

In virtual time, three or four runs each. The burst is 96 clients 20 ms away, each with a truncation and a write. The steady load is 16 writers of one range for 30 s, 4 to 128 ms away.

| Backoff: factor, maximum | Burst: requests of each client | Burst: seconds | Steady: commits | Steady: slowest, in seconds |
|---|---|---|---|---|
| None | 142 | 2.9 | 2,926 to 2,998 | 2.8 to 3.9 |
| 2, 8 s | 18 to 19 | 6.8 to 10.8 | 4,778 to 5,169 | 9.5 to 24.9 |
| 0.5, 1 s | 26 to 27 | 3.8 to 4.5 | 4,156 to 4,292 | 4.5 to 5.9 |
| 1, 1 s | 20 | 4.0 to 4.6 | 4,404 to 4,593 | 4.1 to 7.1 |
| Chosen: 2, 1 s | 17 to 18 | 3.6 to 4.3 | 4,505 to 4,766 | 3.0 to 4.9 |
| 4, 1 s; 8 clients then take up to 1.2 s instead of 0.4 s | 16 to 17 | 3.8 to 4.4 | 4,565 to 4,678 | 3.4 to 3.8 |

A virtual server takes no time for a request, so there the backoff only adds idle time. With 64 real mounts on four busy cores and no delay, the burst took 3.3, 2.1 and 1.5 s before,
1.7, 1.5 and 1.5 s after, and 0.2, 0.1 and 0.1 s with 65ef5a25.

## What remains

Conditional commits of one range apply one at a time, with a round trip between them. Once a burst lasts for much longer than 1 s, each waiter sends a few requests per second,
so their total grows with the square again, at a far lower rate. A queue of turns in the leader would end that, and was not built.

## Test

`TestRequestsOfEachWriterGrowSlowerThanTheCountOfWriters`: each of 32 writers sends 12 or 13 requests, and each of 128 sends 18 or 19.
It also compares 8 writers with 32. `TestKnownBugWritersOfOneRangeCommitOneAtATime` and `TestKnownBugRequestsOfALongBurstGrowWithTheSquareOfWriters` show what remains.
