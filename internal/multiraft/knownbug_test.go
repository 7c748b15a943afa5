package multiraft

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/disk/memorydisk"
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
		c.nodes[0].disk.SetFault(func(operation memorydisk.Operation, path string) error {
			if operation == memorydisk.OperationSync && strings.Contains(path, "checkpoint") {
				time.Sleep(time.Minute)
			}
			return nil
		})
		knownbug.ExpectFailure(t, "slow-checkpoints-unbounded-wal", checkLogBound(c))
	}, checkpointOften)
}
