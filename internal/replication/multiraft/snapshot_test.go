package multiraft

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
)

// compactLog commits commands until the leader's log starts after index. It returns the counter's value.
func (c *testCluster) compactLog(leader *testNode, index uint64) (count uint64) {
	c.waitUntil("the log is compacted", func() bool {
		result := <-c.startProposal(leader.group(), 8<<10)
		require.NoError(c.t, result.err)
		count = result.count
		time.Sleep(20 * time.Millisecond)
		firstIndex, err := leader.group().replica.FirstIndex()
		return err == nil && firstIndex > index+1
	})
	return count
}

func TestRestartFromCheckpoint(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		count := c.compactLog(c.nodes[0], 50)
		for _, n := range c.nodes {
			require.NotZero(t, n.getStatistics().Checkpoints)
			n.crash()
			n.start()
		}
		require.Equal(t, count+1, c.mustIncrement(c.waitForLeader(c.nodes...), 1))
	}, checkpointOften)
}

// Scenario: a follower loses power at each disk operation before, during and after an installation.
func TestFollowerCrashesDuringSnapshotInstallation(t *testing.T) {
	const crashPointCount = 40
	for crashPoint := int64(1); crashPoint <= crashPointCount; crashPoint++ {
		t.Run(fmt.Sprint(crashPoint), func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				leader, n := c.nodes[0], c.nodes[2]
				leader.snapshotPadding.Store(2 * chunkSize)
				c.createGroups(1, c.nodes...)
				n.crash()
				count := c.compactLog(leader, 10)
				n.start()
				var operationCount atomic.Int64
				n.disk.SetFault(func(memorydisk.Operation, string) error {
					if operationCount.Add(1) < crashPoint {
						return nil
					}
					c.network.Crash(n.name)
					return errors.New("power loss")
				})
				c.waitUntil("the crash point is reached", func() bool {
					count = c.mustIncrement(leader, 1)
					return operationCount.Load() >= crashPoint
				})
				if crashPoint == crashPointCount {
					require.NotZero(t, n.getStatistics().SnapshotsReceived, "the crash points must extend past the installation")
				}
				n.crash()
				n.start()
				c.waitForCount(count, n)
				require.Equal(t, getState(leader.group()), getState(n.group()))
			}, checkpointOften)
		})
	}
}

func TestSnapshotsAreRateLimitedAndDoNotStallTheGroup(t *testing.T) {
	const groupCount, snapshotSize, bytesPerSecond = 10, 1 << 20, 2 << 20
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		leader, n := c.nodes[0], c.nodes[3]
		leader.snapshotPadding.Store(snapshotSize)
		c.createGroups(groupCount, c.nodes[:3]...)
		start := time.Now()
		for _, g := range leader.host.Load().Groups() {
			require.NoError(t, g.ChangeMembers(t.Context(), 1, MemberChange{Type: AddLearner, Member: n.describe(4)}))
			require.NoError(t, n.host.Load().JoinGroup(g.Status().Descriptor))
		}
		var count uint64
		c.waitUntil("all snapshots have arrived", func() bool {
			proposedAt := time.Now()
			count = c.mustIncrement(leader, 1)
			require.Less(t, time.Since(proposedAt), 20*time.Millisecond)
			return n.getStatistics().SnapshotsReceived == groupCount
		})
		require.InDelta(t, 5, time.Since(start).Seconds(), 1)
		c.waitForCount(count, n)
		c.waitForQuiescence(c.nodes...)
		require.EqualValues(t, groupCount, n.getStatistics().SnapshotsReceived, "checkpoints during a transfer must not cause another")
	}, func(c *testCluster) {
		c.config.SnapshotBytesPerSecond = bytesPerSecond
		c.tuning.CheckpointLogBytes = 4 << 10
	})
}

func TestStalledRecipientDoesNotOccupyEverySnapshotSender(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader, stalled, healthy := c.nodes[0], c.nodes[1], c.nodes[2]
		c.createGroups(40, leader)
		count := c.mustIncrement(leader, 1)
		c.network.Cut(leader.name, stalled.name)
		for _, g := range leader.host.Load().Groups() {
			if g.ID() != testGroupID {
				require.NoError(t, g.ChangeMembers(t.Context(), 1, MemberChange{Type: AddLearner, Member: stalled.describe(2)}))
				require.NoError(t, stalled.host.Load().JoinGroup(g.Status().Descriptor))
			}
		}
		stalled.disk.SetFault(func(operation memorydisk.Operation, path string) error {
			if operation == memorydisk.OperationCreate && strings.HasSuffix(path, ".checkpoint") {
				stalled.disk.SetFault(nil)
				stalled.disk.SetStalled(true)
			}
			return nil
		})
		c.network.HealAll()
		time.Sleep(5 * time.Second)
		require.NoError(t, stalled.store.QueueMetadata("key", nil)) // The WAL detects the stall.
		time.Sleep(snapshotIdleTimeout + time.Second)
		c.addLearner(leader, healthy, 2)
		duration := c.waitUntil("the healthy learner has the state", func() bool { return getState(healthy.group()).Count == count })
		require.Less(t, duration, 2*time.Second)
		stalled.disk.SetStalled(false)
		c.waitUntil("the stalled learners have the state", func() bool { return stalled.getStatistics().SnapshotsReceived >= 39 })
	})
}
