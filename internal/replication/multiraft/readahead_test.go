package multiraft

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
)

// stallLogReads blocks every read of the node's WAL until resume is called.
func (n *testNode) stallLogReads() (readCount *atomic.Int64, resume func()) {
	readCount = new(atomic.Int64)
	resumed := make(chan struct{})
	n.disk.SetFault(func(operation memorydisk.Operation, path string) error {
		if operation == memorydisk.OperationRead && strings.HasSuffix(path, ".wal") {
			readCount.Add(1)
			<-resumed
		}
		return nil
	})
	return readCount, func() { close(resumed) }
}

// commitWithin requires that the group commits a command within timeout.
func (c *testCluster) commitWithin(g *Group, timeout time.Duration) {
	c.t.Helper()
	result := make(chan proposalResult, 1)
	go func() { result <- <-c.startProposal(g, 10) }()
	select {
	case finished := <-result:
		require.NoError(c.t, finished.err)
	case <-time.After(timeout):
		c.t.Errorf("group %d committed nothing within %v", g.ID(), timeout)
	}
}

func TestStalledReadForAFollowerDelaysNoGroup(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		leader, lagging := c.nodes[0], c.nodes[3:]
		c.createGroups(2, c.nodes...)
		// The followers miss different parts of the log, each of several reads.
		for _, n := range lagging {
			n.crash()
			time.Sleep(time.Second)
			for range 100 {
				require.NoError(t, (<-c.startProposal(leader.group(), 30<<10)).err)
			}
		}
		readCount, resume := leader.stallLogReads()
		for _, n := range lagging {
			n.start()
		}
		c.waitUntil("the leader reads its log", func() bool { return readCount.Load() > 0 })
		electionCount := countElections(c.nodes...)
		for range 10 {
			c.commitWithin(leader.group(), tickInterval)
			c.commitWithin(leader.getGroup(2), tickInterval)
			time.Sleep(time.Second)
		}
		resume()
		c.waitForCount(210, lagging...)
		require.Equal(t, electionCount, countElections(c.nodes...))
		require.Zero(t, leader.getStatistics().SnapshotsSent)
	}, func(c *testCluster) { c.tuning.CheckpointLogBytes = 64 << 20 })
}

func TestRestartedReplicaAppliesItsUncommittedLogFromMemory(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader, n := c.nodes[0], c.nodes[1]
		c.createGroups(1, c.nodes...)
		count := c.mustIncrement(leader, 5)
		c.waitForQuiescence(c.nodes...)
		n.crash()
		c.network.Isolate(n.name)
		n.start()
		require.NoError(t, n.host.Load().WaitLoaded(t.Context()))
		require.Less(t, getState(n.group()).Count, count)
		readCount, resume := n.stallLogReads()
		defer resume()
		c.network.Rejoin(n.name)
		c.waitForCount(count, n)
		require.Zero(t, readCount.Load())
	})
}
