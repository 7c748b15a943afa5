# A notice of a backlog or a queued handshake delays a failover

**Found by.** A developer, a model, listed it without a test. Another wrote the tests, and found the case of the queued follower.

**Symptom.** With imitated replicas, a leader is paused just after a notice, and another replica leads at once. After a notice of the longest backlog, the call ends 5.9 s later. After one of a queued handshake, it ends 1.9 s later.
If a follower has the client's handshake in its queue too, no call has succeeded after 15 s, although the new leader has no queue. That follower never finishes the handshake; a real one does, which should end the stall.

**Cause.** A client sends no probe for the duration of a notice of a [backlog](../overload-order.md) or a [handshake](../handshake-storms.md). Afterwards `limitHandshakes` directs each probe that would need a new connection to a replica whose handshake is in progress.

**Open.** Both rules keep probes and handshakes from adding to an overload. No fix was tried.

**Test.** `TestKnownBugBacklogNoticeDelaysFailover`, `TestKnownBugHandshakeNoticeDelaysFailover`, `TestKnownBugQueuedFollowerHidesTheNewLeader`.
