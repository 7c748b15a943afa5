package multiraft

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

// restartVoterWithoutMemory leaves the last node in need of a snapshot, and returns the leader's count.
func restartVoterWithoutMemory(c *testCluster) uint64 {
	leader, n := c.nodes[0], c.nodes[2]
	c.createGroups(1, c.nodes...)
	n.crash()
	count := c.compactLog(leader, 10)
	c.network.Isolate(n.name)
	n.start()
	n.host.Load().SetAvailableMemory(0, 0)
	c.network.Rejoin(n.name)
	time.Sleep(time.Minute)
	require.Zero(c.t, n.getStatistics().SnapshotsReceived)
	return count
}

func TestVoterRefusesSnapshotUntilItHasMemory(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		count := restartVoterWithoutMemory(c)
		c.nodes[2].host.Load().SetAvailableMemory(0, 1<<20)
		c.waitForCount(count, c.nodes[2])
	}, checkpointOften)
}

func TestKnownBugVoterTakesSnapshotWithoutMemory(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		restartVoterWithoutMemory(c)
		c.nodes[1].crash()
		c.mustIncrement(c.nodes[0], 1)
		var violation error
		if c.nodes[2].getStatistics().SnapshotsReceived > 0 {
			violation = errors.New("a voter with 0 bytes of available memory took a snapshot")
		}
		knownbug.ExpectFailure(t, "voter-snapshot-passes-memory-limit", violation)
	}, checkpointOften)
}

func TestRefusedSnapshotSizeExpires(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		count, host := restartVoterWithoutMemory(c), c.nodes[2].host.Load()
		host.GetGroup(1).refusedSnapshotSize.Store(1 << 30) // The state has shrunk since that refusal.
		host.SetAvailableMemory(0, 1<<20)
		time.Sleep(2 * time.Minute)
		c.waitForCount(count, c.nodes[2])
	}, checkpointOften)
}

func TestLowMemoryIsKnownToTheGroupsOfAStore(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(2, c.nodes[:2]...)
		require.NoError(t, c.nodes[0].createGroup(describeGroup(3, c.nodes[0])))
		c.nodes[1].host.Load().SetMemoryLow(true)
		c.waitUntil("the leader knows", c.nodes[0].group().IsMemoryLow)
		require.True(t, c.nodes[1].group().IsMemoryLow())
		require.False(t, c.nodes[0].group().IsMemoryExhausted())
		require.False(t, c.nodes[0].getGroup(3).IsMemoryLow())
		c.nodes[1].host.Load().SetMemoryLow(false)
		c.waitUntil("the flag is cleared", func() bool { return !c.nodes[0].group().IsMemoryLow() })
	})
}
