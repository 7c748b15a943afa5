# A shed handshake is repeated at every replica

Open. An independent tester let 2,000 TLS clients open one file system on five servers with 5% of a core each. Each client made 16 to 37 connections, and 42 to 10,059 calls timed out.
Of 38,502 failed dials, 38,233 were shed in the handshake.

A first read leaves its follower after 1 s of handshake, and a shed dial moves the search to the next replica. So all five replicas compute a handshake for every client.

Two patches, which ended the search at a shed handshake or stayed with the follower, halved the connections but not the timeouts: the clients still need the leader. Fixes to try:
keep the follower and forward mutations until the leader's connection exists; session resumption.

Test: `TestKnownBugShedHandshakeIsRepeatedAtOtherReplicas` shows the repetition. The timeouts need servers that lack CPU, which virtual time does not model.
