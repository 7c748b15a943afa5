package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A follower may already have applied the committed entry, and served a read of it.
func TestConfirmedReadWaitsForTheAppliedIndex(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.nodes[0]
		c.createGroups(1, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		g, resume := leader.group(), leader.suspendReplica()
		g.publishedCommitIndex.Add(1) // The state between the commit of an entry and its apply.
		result := startRead(g)
		time.Sleep(10 * time.Millisecond)
		require.EqualValues(t, 1, leader.getStatistics().ReadConfirmations)
		isAnswered := len(result) > 0
		g.publishedCommitIndex.Add(^uint64(0))
		resume()
		require.False(t, isAnswered)
		require.NoError(t, <-result)
	})
}
