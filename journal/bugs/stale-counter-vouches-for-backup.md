# A counter from before a move vouched for a later backup

Found by an independent tester, with real processes. A server moved from machine A to B, and was backed up there. It acknowledged a create with one peer, and then B, that peer and the managers failed.
The backup was restored on A, which had not rebooted. It elected a leader with the other peer, and the file was gone.

A start accepted any counter that was not above the end of the WAL. A's counter had seen none of B's frames, but still said that the store had caught up.

A run for which no counter vouches now stores the number of its first frame, and a lower counter counts as none. That start then proceeds as after a reboot.

| Other option | Verdict |
|---|---|
| Require a counter equal to the end of the WAL | Frames with only witnessed sequences do not advance it, and a kill can follow any sync. |
| Compare the machine ids | They can be cloned or absent, and a container may get a new one at each start. |

The cost: a kill between the sync of that frame and the update of the counter counts as a reboot. A move under 65ef5a25 stores no such number. A's counter also passes if B began from a copy that was older than A's last frame, and no witness saw that frame.

Test: `TestCounterFromBeforeAMoveDoesNotVouchForALaterBackup`.
