# A server with a saturated network keeps its leaders

**Found by** the developers, in the run on 400 servers.

**Symptom.** Calls to the partitions of two servers on one machine took up to 19.6 s, for 20 to 30 s at a time, and `status` named neither.

**Cause.** The managers compared only the servers' syncs and timers.

**Fix.** Servers also report the round trip to their peers ([slow servers](../slow-servers.md#the-round-trip-to-peers)).

**Tests.** `TestSlowNetworkLosesItsLeadersAndRegainsThem`, and `TestNetworkDelaysThatNameNoServer` for false alarms.
