package multiraft

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
)

// checkLogBound proposes 800 KiB per second for 10 s to a group whose checkpoint has 8 MiB.
func checkLogBound(c *testCluster, mayRefuse bool) error {
	const checkpointBytes, commandBytes = 8 << 20, 8 << 10
	n := c.nodes[0]
	n.snapshotPadding.Store(checkpointBytes)
	c.createGroups(1, n)
	for range 1000 {
		if err := (<-c.startProposal(n.group(), commandBytes)).err; err != nil && (!mayRefuse || !errors.Is(err, ErrOverloaded)) {
			return err
		}
		replica := n.group().replica
		lastIndex, _ := replica.LastIndex()
		if replayBytes := int64(lastIndex-replica.Checkpoint().Index) * commandBytes; replayBytes > 4*c.tuning.MaxLiveLogBytes {
			return fmt.Errorf("a restart would replay %d bytes with a MaxLiveLogBytes of %d", replayBytes, c.tuning.MaxLiveLogBytes)
		}
		time.Sleep(10 * time.Millisecond)
	}
	return nil
}

func TestCheckpointRateDoesNotDefeatTheLogBound(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, c *testCluster) {
		require.NoError(t, checkLogBound(c, false))
	}, checkpointOften, func(c *testCluster) {
		c.tuning.MaxLiveLogBytes, c.config.CheckpointBytesPerSecond = 1<<20, 1<<20
	})
}

// delayCheckpoints makes the sync of each checkpoint take delay and return err.
func (n *testNode) delayCheckpoints(delay time.Duration, err error) {
	n.disk.SetFault(func(operation memorydisk.Operation, path string) error {
		if operation != memorydisk.OperationSync || !strings.Contains(path, "checkpoint") {
			return nil
		}
		time.Sleep(delay)
		return err
	})
}

func TestSlowCheckpointsDoNotDefeatTheLogBound(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.nodes[0].delayCheckpoints(time.Minute, nil)
		require.NoError(t, checkLogBound(c, true))
		c.nodes[0].disk.SetFault(nil)
		time.Sleep(time.Minute)
		c.mustIncrement(c.nodes[0], 1)
	}, checkpointOften)
}

func TestFailingCheckpointsDoNotStopTheGroup(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.nodes[0].delayCheckpoints(0, syscall.ENOSPC)
		c.createGroups(1, c.nodes...)
		c.commitLargeCommands(1000)
	}, checkpointOften)
}

func TestLeaderWithAFullLogYields(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		c.nodes[0].delayCheckpoints(time.Minute, nil)
		c.commitLargeCommands(300)
		require.False(t, c.nodes[0].group().Status().IsLeader)
	}, checkpointOften)
}

// commitLargeCommands requires that each of count commands of 8 KiB is committed within 3 s.
func (c *testCluster) commitLargeCommands(count int) {
	for range count {
		require.Less(c.t, c.waitUntil("a command is committed", func() bool {
			return (<-c.startProposal(c.waitForLeader(c.nodes...).group(), 8<<10)).err == nil
		}), 3*time.Second)
	}
}
