# At its descriptor limit, a server with TLS admits no client

Open. An independent tester started 2,000 TLS clients against servers with 1,024 descriptors and 0.3 cores. After 2 s no call succeeded for over 40 s. Without TLS there was no error.
The packaged units set a far higher limit.

A connection in its handshake has no request, so it counts as idle, and eviction takes the oldest: those at the head of the admission queue. Each closed client redials after 100 ms, and evicts the next.

Fix to try: count a connection as active until its first request, with a bound on that time, and close the new connection if none is idle. The tester's patch for the first part had no error.

Test: `TestKnownBugEvictionClosesAHandshake`.
