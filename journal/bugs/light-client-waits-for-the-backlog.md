# A client with one call at a time waited for the backlog of bulk clients

**Our own fix caused this:** the [order by age](../overload-order.md). No release has it.

## Found by

An independent tester, who read that change.

## Symptom

Beside 400 clients with 96 concurrent creates each, on saturated servers, a client with one call at a time had a median of 7 to 13 s, against 3.5 s before the change.
Clients of 65ef5a25 timed out.

## Cause

The requests within their clients' shares had one queue per file system, ordered by age. A bulk client refills its share with requests that have already waited, so a fresh
request started only once it was as old as those. A released client states no age, so its request expired first, and its retry was fresh again.

## Fix

A file system has three such queues, which share its turns by cost: for clients without a backlog of their own, for those with one, and for those that state no timeout.
The other half of the starts still goes to the oldest call of any queue.

With 6% of a core per server, the light clients' median fell from 3.8 s to 1.2 s in parallel runs, and the bulk clients had 180,708 successes against 188,151.

That left released clients with many calls behind. They ignore notices, so a queue only makes them probe, and a turn of two requests alternated with the 16 of an older client. So:

- Their requests do not start the throttle, and without it they are shed in the socket, as by released servers.
- Under the throttle they count as the oldest, until each waiting one has had twice the starts of a waiting new client.

Successes of 200 released clients with 48 tasks each, in 35 s, on three servers with 4% of a core. One run each:

| Servers | Alone | Beside 200 new clients | Those new clients |
|---|---|---|---|
| 65ef5a25 | 155,272; 157,788 | 63,219; 69,137; 72,545 | 42,257 to 45,338 |
| Three queues, and an expiry after 200 ms under the throttle | 111,784 | 8,340 | 94,686 |
| The same, with a part of the starts | 114,025 | 30,305 | 78,750 |
| Shedding instead of that expiry | 159,318 | 50,767 | 56,524 |
| A weight of two (chosen) | not repeated | 59,472 | 51,521 |

In a mixed fleet, released bulk clients thus get 54% of the successes, against 62% at their own servers, where new clients get less than they do.

Rejected without a measurement:

- **Turns among all clients.** A round of 400 shares is 6,400 requests, and smaller turns would give up the shared writes.
- **One queue for fresh and released clients.** A released client's request expires after 500 ms, so a backlog of fresh ones would starve it.
- **The existing mark of a bulk client.** Two concurrent calls set it, and a client that holds its backlog back loses it.

## Test

`TestClientWithinItsShareDoesNotWaitForTheBacklogOfOthers`, `TestClientsWithoutATimeoutKeepTheirPartOfTheStarts` and `TestRequestIsReadTooLateOnlyBeyondTheFairShareOrAfterALongDelay`.
No test covers the server's use of the last: virtual time has no wait in a socket.
