# Finding the leader without retry storms

## Problem

A killed leader resets its connections, but a paused or cut-off one is only silent, and so is a healthy leader whose rename
waits 5 s for a lease. The target stall is 0.5 s for the first and 1.5 s for the second. A fixed timeout cannot do both: a
short one sends duplicates to a leader that is already slow, and a long one misses the target.

## Options

| Option | Verdict |
|---|---|
| Resend after a fixed timeout | Not built. At 250 ms, a 6 s wait would send each request 24 times. |
| A probe method that asks a replica for the leader | Not built. It needs one more round trip once the successor is found. |
| Keep the attempt, and send the same request to another replica | Chosen. A follower answers with a hint, and a successor executes it. Sessions make the duplicate safe. |

Probes start after 250 ms and are shared: one per 50 ms per client and partition, slowing as the outage lasts. Waiting calls
read the shared result. In the router's tests, in virtual time, 100 calls to a leader that takes 6 s reach it exactly 100
times, with fewer than 100 probes in all. With a paused leader and an election that ends at 1,100 ms, all 100 finish before
1,250 ms. With a killed leader and an election of 300 ms, a call takes under 330 ms. These are the bounds that the tests
assert; real clusters were not measured here.

A server that has been slow is probed later: [overload-amplification.md](overload-amplification.md).

## What went wrong

- **One success failed its neighbours.** A call that got its answer reset the partition's shared state, including the time at
  which a follower last named the leader. Calls that were still waiting then saw a silent, unconfirmed leader and gave up.
  `TestSlowLeaderReceivesNoDuplicate` found it. An answer now counts as a confirmation.
- **A deadline can turn a certain failure into an unknown one** (found by reading). A call to a leaderless partition polls
  every 10 to 25 ms. If the deadline falls while a poll is in flight, its refusal is never read, and the honest result is
  `ErrUnknownOutcome`. So the last attempt may outlast `Config.Timeout` by 250 ms, and no backoff ends within 50 ms of a
  context's deadline. The cost is that a context shorter than about 60 ms gets no retry after a backoff.
- **Managers that are down delayed retries** (found by reading). The first version asked the managers inline when no server had
  a newer route, which would hold a call for 3 s after one redirect. That request now runs beside the call
  (`TestRetryKeepsItsSession`).
- **A planted bug survived.** Taking a new sequence for each retry passed the test that loses a reply on a real cluster, because
  the router resends within one pass, below the planted line. A test with a scripted server catches it.

## Batches

A pipeline that blocks on a full session window (4,096 results) while it holds unfinished sequences can wait for itself. It
therefore completes its own requests first; `TestBatches` runs ten batches, 5,120 requests in flight if unchecked, on one
partition. A batch also remembers the partitions on which it gave up, so that it costs one timeout and not one per element.
