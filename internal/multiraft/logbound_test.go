package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// checkLogBound proposes 800 KiB per second for 10 s to a group whose checkpoint has 8 MiB.
func checkLogBound(c *testCluster) error {
	const checkpointBytes, commandBytes = 8 << 20, 8 << 10
	n := c.nodes[0]
	n.snapshotPadding.Store(checkpointBytes)
	c.createGroups(1, n)
	for range 1000 {
		if err := (<-c.startProposal(n.group(), commandBytes)).err; err != nil {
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
		require.NoError(t, checkLogBound(c))
	}, checkpointOften, func(c *testCluster) {
		c.tuning.MaxLiveLogBytes, c.config.CheckpointBytesPerSecond = 1<<20, 1<<20
	})
}
