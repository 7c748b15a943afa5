# A peer fence takes over 6 s if the managers' leader is lost too

Open. An independent tester stopped a machine with a server and the managers' leader, and cut the other servers' power 6.1 s later. 2 to 5 of 10 partitions had no leader
until `confirm-disks`. Single runs at 6.6 s and 7.2 s passed.

A heartbeat waits 2 s for the silent manager, so `hasManagerContact` turns false, and `addFences` restarts the 3 s of `fenceDelay`. The record follows with a later heartbeat.

Fix to try: keep `downTimes` across a short silence of the managers, and send an urgent heartbeat when the coverage has grown. A server that was itself cut off must still not fence
its peers on its return.

Test: `TestKnownBugFenceTakesOverSixSecondsWithoutTheManagersLeader`, which depends on the phase of the heartbeats and shows it in most runs.
