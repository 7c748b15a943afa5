# Idle groups

## Problem

Most of a server's groups are idle. Coalescing their heartbeats saves packets but not the CPU of ticking each one.

## Decision

Only groups in an active set receive ticks, and membership is recomputed at the end of each round from the group's state.

A leader is idle when it has applied its whole log and every live member has that log and has stored the current
configuration. Its heartbeat then tells each follower to stop ticking, and it stops when all have acknowledged. The
acknowledgement matters: a follower that is still loading drops the message, and would never learn the commit index.

A request, a message or a change of a peer's state runs the group again. A quiescent follower that receives a vote
request or a client asks its leader for a heartbeat. A replica that no longer leads answers that it has stepped down. If
there is no answer for 40 ticks, the follower withdraws its support and campaigns. A group without a leader and without a
live majority does not tick either.

## Measurements

`BenchmarkIdleGroups`: three hosts in one process on a shared virtual machine, one run each (indicative only).

| Groups | CPU of three hosts per 100 ms | Heap per replica |
|---|---|---|
| 1 | 2.27 ms | |
| 60,000 | 2.24 ms | 3.6 KB |

A first run showed 67 ms per tick for 60,000 groups. It fell to 5 ms over a ten times longer window, and to the figure
above once the benchmark returned its setup garbage to the system first, so it was not the groups.

## What failed

**Ticking every active group every 100 ms.** Creating 60,000 groups at once took about 5 ms of CPU per group (318 s in a
profile). Groups that were waiting their turn kept ticking, and their heartbeats and campaign retries slowed the rest. A
reconnection or a failover activates as many groups. Three changes together brought it to 1.0 ms per group; they were not
measured separately:

- At most 2,048 groups tick per interval, in turn. Timeouts counted in ticks stretch under such a load, as intended.
  Failure detection does not depend on them.
- A tick sends no heartbeat to a member whose log has advanced since the last one.
- A request to quiesce and its response wait for the next write to their peer.

**Repeating that request at every tick.** Once it and its response could each wait a tick, duplicates were still in flight
after the group had quiesced, and one put a follower that had just been woken back into quiescence. It is now repeated after four ticks.
