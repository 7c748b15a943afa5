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
	}, disableLeases)
}
