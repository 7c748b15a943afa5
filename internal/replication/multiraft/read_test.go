package multiraft

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// The library forwards a follower's ReadIndex to its leader. The receiver would close the connection of all groups.
func TestLeaderDeposedInTheRoundOfAReadForwardsNothing(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		deposed := c.nodes[0].group()
		c.mustIncrement(c.nodes[0], 1)
		require.NoError(t, deposed.acquire(t.Context()))
		c.nodes[1].group().Wake()
		c.mustIncrement(c.waitForLeader(c.nodes[1:]...), 1)
		deposed.mutex.Lock()
		deposed.inbox.events = 0
		deposed.inbox.messages = slices.DeleteFunc(deposed.inbox.messages, func(m *message) bool { return m.kind != raftpb.MsgApp })
		deposed.mutex.Unlock()
		result := make(chan error, 1)
		deposed.ReadBarrier(func(err error) { result <- err })
		deposed.runInline()
		require.ErrorIs(t, <-result, ErrNotLeader)
		time.Sleep(time.Second)
		require.Zero(t, sumStatistics(c.nodes, func(s Statistics) uint64 { return s.MessagesRejected }))
	}, useVersion2)
}

// Scenario: a leader is paused with reads in flight, and resumes after its successor has committed.
func TestPausedLeaderServesNoStaleRead(t *testing.T) {
	test := func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		old := c.nodes[0].group()
		c.mustIncrement(c.nodes[0], 1)
		c.network.SetDelay(10*time.Millisecond, 10*time.Millisecond)
		old.ReadBarrier(func(error) {})
		time.Sleep(15 * time.Millisecond) // The responses are on their way.
		c.nodes[0].pause()
		c.mustIncrement(c.waitForLeader(c.nodes[1:]...), 1)
		c.nodes[0].clock.pausedAt.Store(0)
		require.True(t, old.Status().IsServing)
		results := make(chan error, 20)
		for i := range cap(results) {
			old.ReadBarrier(func(err error) { results <- err })
			if i == 0 {
				c.nodes[0].resume()
			}
			time.Sleep(time.Duration(i) * time.Millisecond)
		}
		for range cap(results) {
			require.Error(t, <-results)
		}
	}
	t.Run("confirmation", func(t *testing.T) { runCluster(t, 3, test) })
	t.Run("ReadIndex", func(t *testing.T) { runCluster(t, 3, test, useVersion2) })
}
