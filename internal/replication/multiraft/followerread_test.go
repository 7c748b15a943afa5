package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func waitReadBarrierFor(g *Group, replicaID, term uint64) error {
	result := make(chan error, 1)
	g.ReadBarrierFor(replicaID, term, func(err error) { result <- err })
	return <-result
}

func TestTermOfAFollowerCountsAsOneConfirmation(t *testing.T) {
	for name, voterCount := range map[string]int{"three voters": 3, "five voters": 5} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, voterCount+1, func(t *testing.T, c *testCluster) {
				leader := c.nodes[0]
				c.createGroups(1, c.nodes[:voterCount]...)
				c.addLearner(leader, c.nodes[voterCount], 9)
				c.waitForQuiescence(c.nodes...)
				leader.preferPeers(c.nodes[1], c.nodes[2])
				term, requiredCount := c.nodes[1].group().GetSupportedTerm(), voterCount/2
				countConfirmations := func(replicaID, term uint64) int {
					before := leader.getStatistics().ReadConfirmations
					require.NoError(t, waitReadBarrierFor(leader.group(), replicaID, term))
					return int(leader.getStatistics().ReadConfirmations - before)
				}
				require.Equal(t, requiredCount-1, countConfirmations(2, term))
				require.Equal(t, requiredCount, countConfirmations(2, term-1), "an earlier term")
				require.Equal(t, requiredCount, countConfirmations(9, term), "a learner")
				require.ErrorIs(t, waitReadBarrierFor(leader.group(), 10, term), ErrNotLeader)
				require.ErrorIs(t, waitReadBarrierFor(c.nodes[1].group(), 3, term), ErrNotLeader)

				for _, n := range c.nodes[2:] {
					n.pause()
				}
				require.Equal(t, voterCount == 3, waitReadBarrierFor(leader.group(), 2, term) == nil, "with one follower")
			})
		})
	}
}

func TestSendCommitIndexMakesAFollowerApplyAtOnce(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.nodes[0]
		c.createGroups(1, c.nodes...)
		for round := range 20 {
			count, followerIndex := c.mustIncrement(leader, 2), 1+round%2
			leader.group().SendCommitIndex(uint64(followerIndex + 1))
			time.Sleep(3 * time.Millisecond)
			require.Equal(t, count, getState(c.nodes[followerIndex].group()).Count)
		}
		c.waitForQuiescence(c.nodes...)
	})
}
