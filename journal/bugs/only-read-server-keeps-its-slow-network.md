# A slow network is missed if few servers are read

**Found by** an independent tester of [the rule for slow networks](../slow-servers.md#the-round-trip-to-peers), with proxies that delay one of five servers.

**Symptom.** With reads of a single directory, its leader kept that partition for 42 s, although its round trips took 200 ms. With reads of 100 directories it lost its leaders in 4 s.
In one run with two slow servers of five, neither was named.

**Cause.** Only a server that confirms reads measures its round trips, so the cluster's median was the slow server's own.

**Open.** Counting the other servers as fast would move the leader of a single busy partition in circles wherever every link takes 50 ms, so I did not build it.
A round trip in the peers' heartbeats would give every server a value, and needs a change of their format.

**Test.** `TestKnownBugOnlyReadServerKeepsItsSlowNetwork`.
