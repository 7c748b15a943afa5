# Shedding, and budgets for retries and probes

The refusals after 500 ms have since been [replaced](overload-order.md).

## Problem

At three times their capacity, servers refused nothing, and clients added requests: once replies took over a second, every waiting call probed the
followers. In virtual time, with replies of seconds, a completed frame took 44 requests, and 14% of the mutations were sent again.

## Shedding

A refusal costs a read and a write, which is half of a `stat`. So shedding cannot protect the capacity unless it makes clients send less. Its purposes
are to keep replies sooner than the probes, and to bound the queue's memory. A request is refused after 500 ms in either queue.

| Budget for retries | Verdict |
|---|---|
| Tokens per server, which a refusal takes and a success earns | After one burst of refusals the client would wait beside an idle server. Not built. |
| A token per retry, returned if it succeeds | New calls pass the refused ones, which then reach their timeout: by calculation, 4,096 concurrent listings would fail. Not built. |
| A window per connection, which loses one call per refusal and gains one per 32 replies | Chosen. Old and new calls wait in one order, in the client. It reuses the queue of requests that wait for a dial. |

An earlier prototype limited every client to two requests per server, and so throttled slow disks and links. This window exists only after a refusal,
ends 2 s after the last, and gains a call every 500 ms, so calls that hang cannot close it.

## Probes

Each change is on top of the previous. Virtual time, three servers that answer 750 requests/s, 96 clients that offer 96 frames/s; one to three runs each.

| | Frames/s | Requests per completed frame |
|---|---|---|
| Before | 17 | 44 |
| One probe per 2 s and server, while that answers other calls | 22 | 34 |
| None, unless a later request has been answered; then one per 500 ms | 25 to 27 | 28 to 30 |
| No cap on the delay once two rounds of replies in a row took over 0.7 s | 26 to 29 | 26 to 29 |
| A slow connection is pinged after 4 s instead of 1 s | 29 to 31 | 26 to 28 |
| For comparison: no probe, ping or reconnection at all | 33 | 24.7 |

**The limit of 26 in the known-bug test was not met.** Most frames are unfinished at the end of that run, so even clients without failure detection need
24.7. Its replacement allows 32, and counts repeated mutations directly: 3%, against 14% before. The rest of the probes come when the overload
begins, before any slow reply has been seen.

The third change has a cost. If a server whose replies take seconds then fails silently, calls wait 1.5 times that latency, up to 6 s, instead of 1.5 s.
A single stall does not have this effect, and one fast reply ends it.

## The session window

A tester ran 40,000 concurrent callers in one client. Those beyond the 4,096 unfinished mutations of a session polled with a backoff, so the oldest slept longest:
throughput fell from 30,000 to 4,000 calls/s, and 14,000 calls failed after 30 s. They now wait in order, and are handed their sequence. The same script gave
30,000 to 53,000 calls/s and no failure, through a kill, a pause and a power loss.

## With processes

Five servers share one core. 2,000 clients offer three times their closed-loop rate for 14 s, with up to 32,000 tasks in progress, and then 0.4 times. One run:

| | Calls/s | Requests per call | p50; p99 (ms) |
|---|---|---|---|
| Closed loop | 33,637 | 1.19 | 45; 227 |
| Before the overload | 12,925 | 1.24 | 5; 28 |
| Overload | 58,099 | 1.20 | 475; 2,442 |

No call failed. The p99 was 424 ms in the fifth second afterwards, and normal in the eighth. That is the time for the 32,000 tasks, which no server can drop.
No request was shed in this run, because the waits were spread over several hops and stayed below 500 ms at each. The build before these changes
also kept its throughput and its requests per call in this scenario, on a loaded machine, so the gains above appear only with longer queues.
