# A leader that could not commit neither refused calls nor counted as unavailable

An independent tester filled the disks of both followers. 8 of 8 creates waited for their timeout and ended with `outcome unknown`, the partition stayed open, and `status` said
"degraded". A follower that awaited a silent voter after a reboot had the same effect, and `status` advised waiting for a repair that could not run.

Both kinds of follower answer heartbeats, so they counted as live. They did not count as lagging, which is measured against the commit index, and that had stopped.

A store now flags its heartbeats once a sync has taken 5 s, and a leader counts the ticks for which a voter has withheld its support. `canCommit` and the report to the managers omit both.
`status` treats a stalled server as silent, so it prints `confirm-disks` if a rebooted one waits for it. See [the design](../commit-stalls.md).

Tests: `TestLeaderRefusesWhileItsFollowersCannotWrite`, `TestLeaderRefusesWhileARebootedFollowerAwaitsTheOther`.
