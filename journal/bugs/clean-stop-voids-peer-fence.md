# A clean stop voids a peer fence, where a crash does not

Open. An independent tester cut a follower's power, stopped the leader with SIGTERM 8 s later, and then started the follower. The partition had a live majority and no leader.
With the leader killed instead, it served after 20 s.

The stopping server has a recorded fence, by which the follower could skip it. `HandOverLeaderships` moves the third voter to the next term, and the process exits before it
records that term. `skipCoveredVoter` refuses the record of the former one.

Fix to try: skip the handover of a group whose other live voters are no majority, or record the new coverage before the exit.

Test: `TestKnownBugCleanStopVoidsAPeerFence`.
