# A shed handshake was repeated at every replica

## Found by

An independent tester, after the [run on 500 machines](root-partition-collapses.md) had shown 18,000 to 29,000 connections from 3,000 clients on three servers.

## Symptom

2,000 TLS clients opened one file system on five servers with 5% of a core each. Each client made 16 to 39 connections, and 42 to 15,023 calls timed out.
Of 38,502 failed dials, 38,233 were shed in the handshake.

## Cause

A dialer could not distinguish a busy listener from a paused one. So the listener closed a handshake after 3 s in its queue, and the client left a replica after 1 s of handshake.
Its probes, its search and its route refreshes then dialed every other replica, each of which shed it in turn.

## Fix

The listener finishes every handshake, and sends notices while one is queued. A client that receives them stays, and uses one follower meanwhile.
[handshake-storms.md](../handshake-storms.md#a-busy-listener-is-not-a-dead-one) has the design and the measurements.

## Test

`TestQueuedHandshakeFinishesOnItsFirstConnection`, `TestQueuedHandshakeIsNotRepeatedAtOtherReplicas`, `TestQueuedHandshakeIsNotRepeatedAtOtherManagers`,
`TestOneFollowerServesCallsWhileTheLeaderQueuesTheHandshake` and `TestProbesOfASilentLeaderShareOneConnection`. `TestFailoverFromALeaderWithoutAConnection` bounds the stalls.

## What remains

In the tester's storm, the leader has 5% of a core, so 2,000 handshakes take it about as long as a call's timeout. In 2 of 11 later runs, one call of about 50,000 timed out: its handshake with the leader had not finished,
and the follower refused it for overload. The others had longest calls of 15 to 27 s.
