# An overloaded server executed only calls whose callers had left

**Our own fix caused this:** the [order by age](../overload-order.md), which replaced the refusal after 500 ms. No release has it.

## Found by

An independent tester, who read that change.

## Symptom

Three servers with 3% of a core each were offered 4,000 creates/s, each with a context deadline of 2 s. They completed 52 to 458 per second, against about 1,600 before the change.
Clients of 65ef5a25 with a timeout of 2 s had 924 and 3,446 successes in 30 s, against about 18,000 at their own servers.

## Cause

A server starts the oldest requests first, and relies on each to state how long its caller waits.

1. A request stated the client's timeout, and ignored the deadline of its context. The mount and the tools set such deadlines too.
2. A request that stated no timeout stayed queued for 8.5 s, although a released client's timeout can be shorter.
3. The queued requests of a closed connection were executed.
4. So were cancelled calls, of which a server does not learn.

## Fix

1. The deadline limits the stated timeout, and prevents a retry that would still be queued then.
2. A request that states none expires after 500 ms, as at released servers. It also [needs its own turn](light-client-waits-for-the-backlog.md).
3. They expire in their turn.
4. For 5 s after a cancellation during an announced backlog, a connection states no timeout. A frame that cancels a request was rejected without a measurement:
   the oldest request that is not cancelled yet is the next to be.

| Successes in 30 s | With 1 to 3 | Final |
|---|---|---|
| Deadline of 2 s | 55,073 | 55,822 |
| Cancellation after 2 s | 5,484, of which 25 in the last 20 s | 24,692. Earlier builds with 4 had 11,829 to 38,373. |
| Released clients with a timeout of 2 s, relative to their own servers in a parallel run | 74 to 81% | 99% |

Callers that cancel still get mostly unknown outcomes.

## Test

`TestAttemptStatesTheDeadlineOfItsContext`, `TestRequestWithoutATimeoutExpiresAfterHalfASecond`, `TestQueuedRequestsOfAClosedConnectionDoNotStart` and `TestCancellationDuringABacklogOmitsTheTimeout`.
