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

Rejected without a measurement:

- **Turns among all clients.** A round of 400 shares is 6,400 requests, and smaller turns would give up the shared writes.
- **One queue for fresh and released clients.** A released client's request expires after 500 ms, so a backlog of fresh ones would starve it.
- **The existing mark of a bulk client.** Two concurrent calls set it, and a client that holds its backlog back loses it.

## Test

`TestClientWithinItsShareDoesNotWaitForTheBacklogOfOthers`.
