# A probe prefers a follower in the lost zone

**Found by** CI: `TestPathThroughSeveralSilentLeadersWaitsInFullOnlyOnce` failed in 22 of 480 runs, and in none before [our fix of handshake storms](../handshake-storms.md).

**Symptom.** After a zone's cut, a call through the root's partition stalled for 750 ms or 1 s, instead of at most 500 ms.

**Cause.** To save a handshake, the first probe went to any connected follower. Five replicas in three zones can have one in the leader's zone, and that probe then waited 250 ms in vain.

**Fix.** In a group of over three replicas, the first probe of a search follows the route's order, as it did before. Later ones reuse a connection.
That alone raised the longest call of a handshake storm from between 15 and 21 s to between 23 and 27, in three pairs of runs. So a client that has met a queued handshake in the last 10 s keeps the preference.

**Test.** `TestFirstProbeIgnoresAConnectionIntoTheLeadersZone` and `TestFirstProbeReusesAConnectionAfterAQueuedHandshake`. The test that found it passed 1,600 runs.
