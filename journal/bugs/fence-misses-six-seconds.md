# A peer fence took over 6 s if the managers' leader was lost too

An independent tester stopped a machine with a server and the managers' leader, and cut the other servers' power 6.1 s later. 2 to 5 of 10 partitions had no leader
until `confirm-disks`.

A heartbeat waits 2 s for the silent manager. The server then assumed that it was cut off itself, and restarted the 3 s of `fenceDelay`. The record followed with a later heartbeat.

A server that has a live peer now keeps its timers for 5 s without the managers, and new coverage requests a heartbeat. [The design](../reboots-beside-faults.md) has the gain of each.

Test: `TestFenceIsRecordedInSixSecondsWithoutTheManagersLeader`, at five phases of the heartbeats.
