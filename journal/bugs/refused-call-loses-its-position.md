# Under saturation, a refused call lost its position until it timed out

## Found by

An independent tester, after 4,173 unexplained timeouts on 500 machines.

## Symptom

1,000 clients offered 2,500 frames/s to servers that carry 900. The mean call took 1.6 s, but 37 to 2,424 calls timed out, after 4 to 14 refusals each.

## Cause

1. A server refused every request that had waited 500 ms. That was 19% of the replies on connections with a window, not the 3% of the design.
2. A retry was a new request, so it joined the end of the connection's `held` queue, behind younger calls.
3. The attempt's timeout of 10 s included the time in `held`, so an attempt was often cancelled just after it was sent, and started at the end again.
4. Every connection had the same window of two requests, so a client with 45 calls for one server waited 20 times as long as one with two.

## Fix

Every attempt states the age of its call, every queue is ordered by that, and no request is refused for its delay alone. See [the design](../overload-order.md).

## Test

`TestRefusedCallKeepsItsPosition`, `TestTimingIncludesTheWaitInTheClient`, `TestBacklogStartsByTheAgeOfItsCalls` and `TestRetryPassesTheYoungerRequestsOfItsClient`.
The timeouts themselves need servers that lack CPU, which virtual time does not model.
