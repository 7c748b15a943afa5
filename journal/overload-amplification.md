# Clients that amplify an overload

## Problem

Starved servers saw 25 to 44 requests per completed frame instead of 13. I guessed at probes and at lookups after failed lease
renewals, and counted them in `test/scale/virtual`. There each server answers clients at a fixed rate, from one queue: 12 servers
at 1,000 requests/s, and 540 clients that offer 1,080 frames/s for 20 s, which is about 20% too much.

The system collapsed: 166 frames/s, and 111 requests per frame, of which 46 were lookups of directories and 5 were route fetches.

1. A call probed a follower after 250 ms, and cancelled the probe after another 250 ms. The followers were as slow as the leader,
   so no probe confirmed it. The pass expired, and the client asked three servers for the route and sent the request again.
2. Every call that met an expired timer sent its own renewal, and cancelled it after 250 ms. The late reply was discarded, and for
   5 s each path was looked up at the same slow server.
3. A refusal for overload went on to both followers, which only named the server that had refused. The model has no such
   refusals, so this was found by reading, and its gain is not measured.

## Changes

- **Latency.** A client remembers, for 10 s, each server whose last response took 250 ms or more. It probes after 1.5 times that
  latency, and keeps the pass for three times longer than that latency. A fast response restores the default.
- **Renewals.** One renewal per server is in flight, and it outlives the calls that wait for it. A use in the last quarter of
  a timer starts it early. Nothing is renewed without a use.
- **Refusals.** The pass ends at the leader's refusal.

The requests of unfinished frames count too, and a backlog of them is inevitable here, so 13 is out of reach. One run each:

| | Frames/s | Requests per frame | Of those, directory lookups |
|---|---|---|---|
| Before | 166 | 111 | 46 |
| Renewals only | 211 | 87 | 32 |
| Latency only | 559 | 20 | 1.6 |
| Both | 639 | 19 | 0.6 |

So my second guess was the smaller cause: the lookups mostly followed from the duplicates.

## The first version broke a promise

It delayed a probe by up to 6 s. A leader that had been slow and then lost power would have stalled its calls for that long,
and the limit is 1.5 s. Now the delay exceeds 1.05 s only as far as every replica of the partition is slow, when a successor
would answer no sooner. A call waits for a renewal for 250 ms, as before.

That costs some of the gain. These runs have generators of 16 clients instead of 27, which makes one server hotter and the overload
harsher. One figure per seed:

| | Frames/s | Requests per frame |
|---|---|---|
| Before | 97, 114, 103 | 186, 150, 170 |
| First version | 389 | 26 |
| **Final** | 358, 351, 236 | 33, 34, 51 |
| Final, and a probe lives as long as the leader's latency | 330 | 36 |
| That, and calls wait longer for a renewal if three servers are slow | 211 | 50 |
| That, and a slow connection is closed after 8 s instead of 2 s | 269, 328 | 39, 33 |
| First version with that connection timeout | 328, 418 | 28, 24 |

None of the three additions showed a gain beyond the spread between seeds, so none was kept.

Real processes, with four servers and the managers on one shared core of a loaded machine, 1,000 clients and 2,500 frames/s:
2,260, 50 and 893 frames/s before, and 1,075, 317 and 1,275 with the first version, in alternating runs. The core's share varied
too much for more than this: the worst run had 357 requests per frame before, and 51 after.

## What remains

Overload still wastes requests, mostly lookups: a lease of 5 s is of little use once a reply takes seconds. A client also
starts new tasks while old ones wait, so few finish. Only a bound on the callers' concurrency would change that.
