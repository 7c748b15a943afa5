package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleLeaderOnAStalledDiskStepsDown(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(2, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		setWriteLatency(c.nodes[0].disk, time.Minute)
		c.startProposal(c.nodes[0].getGroup(2), 100)
		c.waitForLeader(c.nodes[1:]...)
		require.False(t, c.nodes[0].group().Status().IsLeader)
	})
}
