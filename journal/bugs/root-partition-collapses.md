# A root partition collapsed under its clients' lookups

## Found by

The first [run on 500 machines](../thousand-machines.md), on commit ce8d0899.

## Symptom

3,000 TLS clients started 46,000 frames/s on one file system. All five servers of its root partition were reported as slow within 8 s, and stayed so for the 100 s until the clients stopped. On 40 file systems, the same happened to the root of one of the
busiest, and 529,869 calls timed out. The other servers were partly idle. No answer was wrong.

## Cause

One of these servers answers about 6,000 requests per second, and the load was eight times that in frames. So the root survives only while few calls need it. Its first seconds go to 3,000 handshakes, and then four loops sent it more work the slower it was.

1. Every concurrent call that lacked a hint sent its own lookup. A backlog has 50 calls per client.
2. When the root did not answer a request with edges, the client dropped the hints that led into the root's partition, including the root directory's own. All its calls then needed the root, also those that had not.
3. A registration that got no answer counted as a failed edge, with the same effect.
4. After two refusals for a pending registration, every call walked from the root.

Each of those requests also probed the followers, which then confirmed and committed slowly. A follower counted 304,000 refusals and 40,000 connections.

## Fix

| Loop | Change |
|---|---|
| 1 | The first call looks up its path as before. A second that lacks the same hint looks up that one name, and later ones wait for it. They take only the hint, and no errno, so credentials do not matter. They cannot wait for the first, which a later component can block. |
| 2 | A silent partition costs only the hints whose parent is in another partition. |
| 3 | A registration without an answer fails no edge. |
| 4 | One call of a client walks at a time. The others wait for that turn for 0.25 to 4 s, and then try their hints again. |

A dial also gets its 4 s again once the listener has answered, since admission can take 3 of them. That change has no measurement of its own. Its test is `TestDialTimeoutRestartsAtEachReplyOfTheListener`.

The costs: a call that waits for a shared lookup can fail after half its timeout, or after one and a half. Concurrent calls through a missing directory take one more round trip. While an ancestor's partition cannot commit, a client completes one cold call per walk.

## Measurements

A constant delay of the root's leader, or a limit on every server's rate, did not reproduce it. A backlog of 5 s at the root's servers did: `TestFrames -server-count 48 -open-partitions 48 -client-count 64 -frames-per-client 8 -duration 20s -service-time 2500us -root-backlog 5s`, one run each.
The four changes were measured only together.

| | Before | After |
|---|---|---|
| Frames/s, of 512 | 248 | 397 |
| Directory lookups per frame | 5.9 | 0.5 |
| Create p50, in round trips | 590 | 85 |
| Timeouts on 500 machines, 40 file systems | 529,869 | 4,173 |

## Open

**Connections still collapsed,** until [a later fix](shed-handshakes-repeat-at-every-replica.md). In the second run, 46,000 frames/s on one new file system had 49,829 timeouts. The root's leader got only about 1,000 lookups per second, but three of its servers accepted 18,000 to 29,000 connections from 3,000 clients, and one needed 40 s until that ended. At 20,000 frames/s there was no error.
Whether the handshakes were shed, timed out, or completed and then lost to the 2 s failure timeout was not recorded. Five servers that shared one core on one machine did not reproduce it, presumably because loopback has no cost per packet.

Not tried: a longer delay after a shed handshake, the slow peer's failure timeout for a connection whose handshake was slow, and no probes to a follower without a connection. The rule for slow servers also moves the root's leader during the storm, which sends every client to another server.

The 4,173 timeouts on 40 file systems came in two periods, after the zone's return and in the last 50 s. Half of the 642 recorded examples name one partition, and none is a listing. They fit [refused calls that lose their position](refused-call-loses-its-position.md), but were not repeated on those machines.
With both later fixes, [400 larger servers](../peak-on-400-servers.md) had no timeout.

## Test

`TestBacklogAtTheRootDoesNotAttractEveryCall`, `TestConcurrentCallsShareTheLookupOfAMissingHint`, `TestCallsThatNeedALostGrantorCostNoHint` and `TestOneCallAtATimeWalksPastAStalledRegistration` each failed every run before. The open part has no test.
