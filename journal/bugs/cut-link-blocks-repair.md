# One cut link blocked a repair or a drain

An independent tester cut the link between a leader and the only server without its replica, and killed or drained a follower. The target stayed an empty learner for over 13 minutes.

Only the leader sends snapshots, and it did not report that it could not reach the learner. The managers saw a live target, cancelled the move after 10 minutes, and planned the same one.

The leader now reports such a learner. The managers let each other voter lead in turn, and then cancel the move and exclude its target for a minute. See [the design](../commit-stalls.md).

Tests: `TestMoveGetsALeaderThatReachesItsTarget`, `TestMoveGetsATargetThatItsLeaderReaches`, `TestOnlyTargetIsTriedAgainWithFewElections`.
