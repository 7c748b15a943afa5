# A clean stop voided a peer fence, where a crash did not

An independent tester cut a follower's power, stopped the leader with SIGTERM 8 s later, and then started the follower. The partition had a live majority and no leader.
With the leader killed instead, it served after 20 s.

The stopping server had a recorded fence, by which the follower could skip it. `HandOverLeaderships` moved the third voter to the next term, and the process exited before it
recorded that term.

A group that cannot commit without the stopping server now keeps its leader. No rule of the catch-up changes. See [the design](../reboots-beside-faults.md).

Test: `TestCleanStopKeepsAPeerFence`.
