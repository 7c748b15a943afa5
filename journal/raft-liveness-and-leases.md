# Failure detection and leader leases

## Problem

Per-group heartbeats do not scale to 60,000 groups, and Raft's randomized election timeout is either slow or fires on a
busy machine. ReadIndex costs every read a round trip to a majority. The library's own lease checks no clock.

## Liveness

Two stores exchange a heartbeat every 100 ms, from a goroutine that never runs a group. A peer is down when its
connection was reset and its support has expired, or after 700 ms of silence. Followers never tick the library. They
call `ForgetLeader` and `Campaign` themselves, in replica order, 100 ms apart.

- A reset alone causes no election: the peer has until its support expires to reconnect.
- The side that hears nothing closes the connection. That turns a one-way partition into an ordinary one, and made an
  "I hear you" flag, planned at first, unnecessary.
- Time that a reader spends processing does not count as silence. A process that finds it has not run for 300 ms judges
  nobody for another 300 ms.
- The first voter may have the shorter log. A voter that refuses it campaigns at once, without waiting for its turn.
- A vote request that arrives just before the local support expires is kept and replayed, not dropped.
- A leader whose sync has run for 1 s steps down only if a majority of the others report a healthy disk. With a simple
  threshold, a stall of shared storage would depose every leader and gain nothing. The first version still did so now and
  then: equally slow followers looked healthy between two syncs, or before they had anything to write. A report of a
  slow disk now lasts 3 s, and the leader first waits 7 ticks for its own write.

`TestFailoverTime`, in virtual time with 1 ms syncs, for 20 idle groups and four phases of the heartbeat:

| Fault of the leader's server | Until all groups serve (ms) |
|---|---|
| Killed | 216 to 314 |
| Killed and restarted at once | 26 to 314 |
| Paused, isolated, or unable to send | 618 to 718 |
| Unable to receive | 914 to 982 |
| Disk stalled | 1,026 to 1,094 |

Virtual time omits CPU time. Failover of many thousands of groups was not measured.

## Leases

A heartbeat asks for support, and the peer's next heartbeat echoes its send time with an epoch. The leader counts 300 ms
from its send time, and the follower 310 ms from receipt. The echo is not sent at once, which halves the writes and
leaves about 100 ms of slack. A late heartbeat only moves reads to ReadIndex.

Support between stores says nothing about one group. So each Raft response carries the epoch under which the follower
acknowledges the term, and the follower neither votes nor campaigns until that epoch has ended. An epoch ends only
after its last grant has expired. Points that needed care:

- The epoch is stamped when the response is sent, not when the library creates it. An append response waits for a sync,
  and meanwhile the follower may have voted.
- The promise is kept outside the library, which forgets its leader on any message with a higher term.
- A follower that gives up on one group's leader must end the epoch of the whole store. The other groups do not wake:
  each renews its lease with its next read or write. A leader that steps down says so, which avoids even that.
- A restarted store waits 310 ms, and draws a random first epoch.
- A leader drops its lease before `MsgTimeoutNow`. If the transfer then times out it steps down, because a delayed
  `MsgTimeoutNow` could still deliver a handover that lacks whatever the leader granted afterwards.
- Reads wait until the leader has applied an entry of its term. That also avoids the library's stale read on a sole voter.

`BenchmarkReadBarrier`, one read at a time, one run on a shared virtual machine (indicative only):

| Barrier | Latency | CPU of all replicas | Allocations |
|---|---|---|---|
| Lease (default) | 0.37 µs | 0.37 µs | 0 |
| ReadIndex (`DisableLeaderLeases`) | 96 µs | 195 µs | 57 |

The lease check includes one system call, since Go has no vDSO path for `CLOCK_BOOTTIME`. Leases cost up to 310 ms when
a leader is killed; without them the wait is the first failed dial or 50 ms.

## Do the tests notice a bug?

Thirteen bugs were planted, one at a time. Ten failed a test at once: no wait for the epoch, no expiry check, no epoch
check, no wait after a restart, a lease during a transfer, no wake-up on a vote request, serving before the term's first
entry, acknowledging before the sync, an unchecked read context and an unchecked heartbeat commit index (the last two
panic in the library). Two, the longer-log rule and the starvation rule, passed, and now have tests that fail. One still
passes: a leader that ignores a reconnection, because the returning follower also queries it.

Of the five lease bugs, the random fault simulation caught only the missing expiry check. The others need directed tests.
