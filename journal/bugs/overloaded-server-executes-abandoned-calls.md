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

## Fix

1. The deadline limits the stated timeout, and prevents a retry that would still be queued then.
2. A request that states none expires after 500 ms, as at released servers. It also [needs its own turn](light-client-waits-for-the-backlog.md).
3. They expire in their turn.

## Test

`TestAttemptStatesTheDeadlineOfItsContext`, `TestRequestWithoutATimeoutExpiresAfterHalfASecond` and `TestQueuedRequestsOfAClosedConnectionDoNotStart`.
