# A probe prefers a follower in the lost zone

**Found by** CI: `TestPathThroughSeveralSilentLeadersWaitsInFullOnlyOnce` failed in 22 of 480 runs, and in none before [our fix of handshake storms](../handshake-storms.md).

**Symptom.** After a zone's cut, a call through the root's partition stalled for 750 ms or 1 s, instead of at most 500 ms.

**Cause.** To save a handshake, the first probe went to any connected follower. Five replicas in three zones can have one in the leader's zone, and that probe then waited 250 ms in vain.

**Fix.** In a group of over three replicas, the first probe of a search follows the route's order, as it did before. Later ones reuse a connection.

**Test.** `TestFirstProbeIgnoresAConnectionIntoTheLeadersZone`. The test that found it passed 1,600 runs.
