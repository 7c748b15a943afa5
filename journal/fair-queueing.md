# Fair queueing by cost

## Problem

One client with 256 concurrent listings raised the p99 of another file system's clients from 2 ms to 264 to 375 ms. With 4,096 concurrent mkdirs it
was 40 to 50 ms, and with 16 batches 34 to 37. Connections took turns at the socket, but a request is cheap to read: its cost comes later, when
a confirmation lets 256 listings run in a row, or when three replicas apply a large entry.

## Options

| Option | Verdict |
|---|---|
| A fair queue in front of the execution of reads | Exact for reads, and useless for writes, whose cost is fixed once they are proposed. Not built. |
| A fixed bound on each client's requests in progress | Throughput is that bound over the latency, so it starves a bulk job on a slow network or disk while the processors idle. Not built. |
| A rate per client | It needs the true cost of a request on this machine. Not built. |
| A window that follows the latency of bulk requests | A slow follower or disk would close it, and it needs a baseline for each kind of request. Not built. |
| A window that follows the lag of the event loop | Chosen. The lag is what a light request meets, and only a busy processor causes it. |

A request within its client's share of 16 takes no lock and no queue: two atomic additions and a reading of the clock. All others share one window,
by deficit round robin among file systems and then clients. A timer samples the lag every millisecond while the window is in use. Above 1 ms the window
loses a quarter, and otherwise it gains 3%. Without a light client in the last second, the window is at least 8,192.

The share of a file system applies only while the server is saturated. Otherwise 512 writes that wait for a slow disk would block its reads.

No directory records its size, so a listing is charged what the client's earlier ones have cost. One above 32 runs on its own goroutine. On the loop, a
page of 4,096 entries would delay everything by 0.7 to 1.4 ms, and the window would stay closed.

## What failed

The first rule for requests that never finish doubled the window after 20 ticks without progress. A lagging server shrank it again in between,
so the window never passed 128. A test found that. It now becomes twice the cost in progress.
