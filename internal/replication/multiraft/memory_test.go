package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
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

func TestVoterThatTheQuorumNeedsRefusesSnapshotWithoutMemory(t *testing.T) {
	for name, restoreQuorum := range map[string]func(*testCluster){
		"memory is freed":         func(c *testCluster) { c.nodes[2].host.Load().SetAvailableMemory(0, 1<<20) },
		"the other voter returns": func(c *testCluster) { c.nodes[1].start() },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				count, leader := restartVoterWithoutMemory(c), c.nodes[0]
				c.nodes[1].crash()
				time.Sleep(2 * refusedSizeLifetime)
				_, err := c.increment(leader.group())
				require.ErrorIs(t, err, ErrNoQuorum)
				readResult, err := readCount(leader.group())
				require.NoError(t, err)
				require.Equal(t, count, readResult)
				require.Zero(t, c.nodes[2].getStatistics().SnapshotsReceived)
				require.True(t, c.nodes[2].host.Load().LacksSnapshotMemory())

				restoreQuorum(c)
				time.Sleep(5 * time.Second)
				require.Equal(t, count+1, c.mustIncrement(leader, 1))
			}, checkpointOften)
		})
	}
}

func TestKnownBugVoterWithoutMemoryStopsItsGroup(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		restartVoterWithoutMemory(c)
		c.nodes[1].crash()
		time.Sleep(2 * refusedSizeLifetime)
		_, err := c.increment(c.nodes[0].group())
		knownbug.RequireFailure(t, "voter-snapshot-passes-memory-limit", err)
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

func TestInstallationKeepsItsMemoryAcrossMeasurements(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		const size = 1 << 20
		c.createGroups(2, c.nodes...)
		host, first, second := c.nodes[2].host.Load(), c.nodes[2].getGroup(1), c.nodes[2].getGroup(2)
		header := &pb.RaftSnapshotHeader{Group: first.Status().Descriptor}
		host.SetAvailableMemory(size*3/2, 0)
		release, err := first.reserveSnapshotMemory(header, size)
		require.NoError(t, err)
		host.SetAvailableMemory(size*3/2, 0)
		_, err = second.reserveSnapshotMemory(header, size)
		require.Error(t, err)
		reservedBytes, demands := host.GetSnapshotDemands()
		require.EqualValues(t, size, reservedBytes)
		require.Equal(t, []SnapshotDemand{{AddedBytes: size, IsVoter: true}}, demands)

		release()
		host.SetAvailableMemory(size*3/2, 0)
		_, err = second.reserveSnapshotMemory(header, size)
		require.NoError(t, err)
		_, demands = host.GetSnapshotDemands()
		require.Empty(t, demands)
	})
}

func TestReplicaThatAwaitsASnapshotIsNotUpToDate(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		restartVoterWithoutMemory(c)
		require.True(t, c.nodes[0].group().IsUpToDate())
		require.True(t, c.nodes[1].group().IsUpToDate())
		require.False(t, c.nodes[2].group().IsUpToDate())
		c.nodes[2].host.Load().SetAvailableMemory(0, 1<<20)
		c.waitUntil("the replica is up to date", c.nodes[2].group().IsUpToDate)
	}, checkpointOften)
}
