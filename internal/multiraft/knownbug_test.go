package multiraft

import (
	"fmt"
	"testing"

	"github.com/mulberry-render-works/rangefs/internal/knownbug"
)

func TestKnownBugStoppedClockExtendsLeaderLease(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		suspended := c.nodes[0]
		c.createGroups(1, c.nodes...)
		c.waitUntil("the leader has a lease", suspended.group().HasLease)
		suspended.pause()
		acknowledgedCount := c.mustIncrement(c.waitForLeader(c.nodes[1:]...), 1)
		var violation error
		if suspended.group().HasLease() { // Its clock still has the time of the pause.
			violation = fmt.Errorf("the old leader serves count %d after %d was acknowledged", getState(suspended.group()).Count, acknowledgedCount)
		}
		knownbug.ExpectFailure(t, "stopped-clock-extends-leases", violation)
	})
}

func TestKnownBugSlowCheckpointsDoNotBoundTheLog(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, c *testCluster) {
		n := c.nodes[0]
		n.snapshotPadding.Store(8 * chunkSize)
		c.createGroups(1, n)
		for range 1000 {
			<-c.startProposal(n.group(), 8<<10)
		}
		var violation error
		if size := n.store.GetDiskBytes(); size > 16*c.tuning.MaxLiveLogBytes {
			violation = fmt.Errorf("the store has %d bytes with a MaxLiveLogBytes of %d", size, c.tuning.MaxLiveLogBytes)
		}
		knownbug.ExpectFailure(t, "slow-checkpoints-unbounded-wal", violation)
	}, checkpointOften, func(c *testCluster) { c.config.CheckpointBytesPerSecond = 64 << 10 })
}
