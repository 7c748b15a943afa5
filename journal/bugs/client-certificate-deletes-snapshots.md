# A client's certificate could delete a snapshot or release a hold

An independent tester found it. Creating either needed an administrator's.

**Cause.** The servers only required uid 0, which a client states itself.

**Fix.** The server that has the connection refuses both to the role `client`, since a leader sees only the certificate of a follower that forwards. A batch cannot contain them.

**Tests.** `TestSnapshotsAndHoldsNeedAnAdministrator`, `TestBatchCannotChangeASnapshotOrAHold`.
