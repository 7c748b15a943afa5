package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A replica that is loading does not answer, although its store is live.
func TestSilentFollowerDoesNotDeposeAnIdleLeader(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		c.mustIncrement(c.nodes[0], 50)
		c.waitForQuiescence(c.nodes...)
		electionCount, loading := countElections(c.nodes...), c.nodes[2]
		loading.crash()
		loading.applyDelay.Store(int64(time.Second))
		loading.start()
		time.Sleep(20 * time.Second)
		require.True(t, loading.host.Load().IsLoading())
		loading.applyDelay.Store(0)
		require.Equal(t, electionCount, countElections(c.nodes...))
	})
}

func TestLoadingFollowerIsNotCaughtUp(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader, loading := c.nodes[0], c.nodes[1]
		c.createGroups(1, c.nodes...)
		c.waitForCount(c.mustIncrement(leader, 50), c.nodes...)
		loading.crash()
		loading.applyDelay.Store(int64(time.Second))
		loading.start()
		time.Sleep(2 * time.Second)
		err := leader.group().TransferLeadership(t.Context(), 2, nil)
		loading.applyDelay.Store(0)
		require.ErrorIs(t, err, ErrNotCaughtUp)
		c.waitUntil("the transfer succeeds", func() bool { return leader.group().TransferLeadership(t.Context(), 2, nil) == nil })
	})
}
