# A failed start left the claim of a clean shutdown to a backup

Found by the simulation, in 2 of 300 seeds with disk faults, once [claims were no longer resumed](copy-resumes-claim.md). A server was stopped and backed up. A start failed, and the next one caught up and acknowledged writes.
The backup was restored, won the claim, and elected a leader with a lagging peer.

The failed start had erased the record before it reached the managers, so no run had claimed it. Only the witnesses were left to refuse the backup, and the simulation hides the rollback from them. Without that,
it takes a catch-up that skips the lagging peer by a fence, and managers that lose what they have witnessed in a failover.

A run that catches up without a record now claims its start sequence, in the heartbeat that reads its fences. That voids every earlier record. The cost is one command of the managers for each such run,
which cannot register while they cannot commit.

Test: `TestBackupFromBeforeAFailedStartDoesNotServe`.
