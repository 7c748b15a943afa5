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

func TestStalledLeaderYieldsToAMajorityWithASlowDisk(t *testing.T) {
	for _, latency := range []time.Duration{600 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(latency.String(), func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				c.createGroups(2, c.nodes...)
				c.waitForQuiescence(c.nodes...)
				require.NoError(t, c.nodes[0].getGroup(2).TransferLeadership(t.Context(), 3, nil))
				busy := c.waitForLeaderOf(2, c.nodes[2]).getGroup(2)
				c.nodes[0].disk.SetStalled(true)
				c.nodes[1].disk.SetSyncLatency(latency)
				c.startProposal(c.nodes[0].group(), 10)
				for start := time.Now(); !c.nodes[1].group().Status().IsServing && !c.nodes[2].group().Status().IsServing; {
					require.Less(t, time.Since(start), 2*time.Second+10*latency)
					c.startProposal(busy, 10)
					time.Sleep(tickInterval)
				}
			})
		})
	}
}

func TestReadsDoNotWaitForTheSyncsOfTheLeader(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		g := func() *Group { return c.nodes[0].group() }
		c.createGroups(1, c.nodes...)
		c.nodes[0].disk.SetSyncLatency(400 * time.Millisecond)
		for range 500 {
			c.startProposal(g(), 100)
			time.Sleep(3 * time.Millisecond)
			start := time.Now()
			_, err := readCount(g())
			require.NoError(t, err)
			require.Less(t, time.Since(start), 2*time.Millisecond)
		}
		require.NotZero(t, getState(g()).Count)
	})
}
