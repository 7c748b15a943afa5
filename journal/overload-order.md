# Order by age instead of shedding

## Problem

Servers refused every request that had waited 500 ms, and [its retry lost its position](bugs/refused-call-loses-its-position.md). A refusal costs half of a `stat`, so it
protected no capacity. On 40 machines, clients that lacked CPU also took their leaders for silent: they sent 2.2 probes per frame, and goodput fell by half.

## Design

**Every attempt states the age of its call and its timeout, and every queue is ordered by that age.** The rest keeps the waiting cheap.

| Part | Reason |
|---|---|
| Both values are in the upper 24 bits of the request id. | They are set when the request is written, so they include its wait in the client. Released servers echo them, so they need no cluster version. |
| Once sockets wait 100 ms, a server reads first and starts batches of at least 128 from its queue. | Pings, refusals of followers and requests of peers are then answered promptly, whatever the backlog. |
| Half of the starts go to the oldest call, and half to the file systems in turn. | By age alone, a quiet file system waits for another's backlog. By turns alone, the busiest times out first. |
| The queued requests of one client start together, up to its share. | Their replies share a write. |
| A waiting client gets a notice, for twice the current wait. | It neither probes nor closes the connection, and its attempt may last 20 s. |
| From a wait of 3 s, a notice halves the client's window, and a request that would expire is not sent. | A backlog costs the server nothing while it is in the clients. |
| A request expires 1.5 s before its timeout. | The caller gets a definite refusal with the wait and the queue's length, and the server does no work for callers that have left. |
| A wait for a reply ends only after the connection has read what has arrived. | A client's own lag is no silence of the server. |

Two regressions followed: [calls whose callers had left](bugs/overloaded-server-executes-abandoned-calls.md), and [light clients](bugs/light-client-waits-for-the-backlog.md).

Deleted: both refusals for the wait in a socket, and the scheduler's 500 ms.

## Measurements

Ten servers with a CPU quota of 3.5% of a core each, and `rangefs bench` with 1,000 clients at 2,500 frames/s, about three times their capacity. Other work kept the load of the
32 cores between 50 and 180, and equal runs differed by 20% or more. One run per row, each on top of the previous, with 16 tasks per client.

| Step | Timeouts | Requests served per CPU second | Probes |
|---|---|---|---|
| Before, two runs | 1,616; 2,220 | 16,500 | 118,000; 189,000 |
| Order by age, and small batches | 0 | not recorded; 44 frames/s against 341 | 575,000 |
| Notices | 0 | 8,800 | 32,000 |
| Batches of 128, a client's requests together. An expiry at 8.5 s closes the window. | 1,934 | 10,400 | 90,000 |
| Attempts of 20 s, and an expiry leaves the window open | [2, of another cause](bugs/slow-refusals-end-a-listing.md) | 16,600 | 79,000 |

The tester's script, of 100 s, then had no timeout in two runs, against 1,042 beside them. It completed 611 and 634 frames/s against 690, and the read p99 was 6.6 and 6.8 s against 13.6.

With a build of the benchmark that allowed 100 tasks per client, over 65 to 70 s. The log counts at most 200 timeouts.

| | Timeouts | Requests served per second | Refusals per second |
|---|---|---|---|
| Before | over 200 | 8,970 | 391, besides those in the sockets |
| The steps above | over 200 | 7,102 | 2,348 |
| Notices halve the window | 21 | 9,866 | 384 |
| Requests that would expire are not sent | 22 | 9,644 | 0 |
| At eight times the capacity of five servers, without and with that last step | over 200 | 1,989; 2,528 | 1,429; 188 |

| Other cases, with TLS | Timeouts | Requests served per second | Probes per second |
|---|---|---|---|
| Client processes with 0.3 cores, before; after | 14; 0 | 10,365; 15,588 | 2,135; 28 |
| One server with 1.5% of a core | 0 | 10,645, all that were offered | 1 |
| Overload, and two servers paused for 17 s | 0 | 6,155 | 712 |

Below saturation, three alternating runs took 1,061 to 1,111 µs of server CPU per frame before, and 936 to 1,054 after. Saturated, they took 197 to 307, and 287 to 301.

## What failed

- **Queueing without notices.** Every waiting call probed the followers, which were as loaded and answered probes first. They outnumbered the useful requests.
- **Leaving the backlog in the sockets,** with no shedding and no throttle. That batches reads best, and one run served 10,616 requests/s against 6,595. The next collapsed, with 4,988 probes/s and over 200
  timeouts, since nothing can answer a client that has not been read. Thresholds of 500 ms and 1 s instead of 100 served 8 and 14% more, but had 126 and 18 campaigns against none.
- **Attempts of 20 s for every call.** Servers end a transaction that has had no request for 15 s, so a slow move never finished.

## Costs and limits

- The silent failure of a server with a backlog is noticed after its last notice, up to 6 s later.
- A backlog that is longer than the timeout still fails calls, and then the oldest. With 100 tasks per client, the tester's script had 16,321 timeouts in 100 s.
  A client process at three times its own capacity also times out, in Go's run queue.
- Released clients state no age and ignore notices. Before [they were shed again](bugs/light-client-waits-for-the-backlog.md), overloaded new servers gave them 76 timeouts and 5,892 requests/s, and 45 and 7,506 against the earlier ones.
- A request that is queued at a deposed leader learns that only in its turn.
- By reading, a transaction that runs for over 15 s can be ended and restarted while its client has other requests in that server's backlog.
- Not measured: packet delay and loss, and the floods of [fair queueing](fair-queueing.md), which are no longer shed in the sockets.
