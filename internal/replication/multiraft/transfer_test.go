package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTransferPassesHandoverToNextTermOnly(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		g := c.nodes[0].group()
		term := g.Status().Term
		inflight := c.startProposal(g, 10)
		start := time.Now()
		require.NoError(t, g.TransferLeadership(t.Context(), 3, []byte("holders")))
		require.NoError(t, (<-inflight).err)
		status := c.waitForLeader(c.nodes...).group().Status()
		require.Less(t, time.Since(start), 20*time.Millisecond)
		require.Equal(t, Status{Term: term + 1, Leader: status.Descriptor.Members[2], IsLeader: true, IsServing: true,
			Descriptor: status.Descriptor, Handover: []byte("holders")}, status)

		require.ErrorIs(t, g.TransferLeadership(t.Context(), 2, nil), ErrNotLeader)
		require.ErrorIs(t, c.nodes[2].group().TransferLeadership(t.Context(), 9, nil), ErrInvalidChange)
		require.NoError(t, c.nodes[2].group().TransferLeadership(t.Context(), 1, nil))
		c.waitForLeader(c.nodes[0])
		require.Nil(t, g.Status().Handover)
		require.Nil(t, c.nodes[2].group().Status().Handover)
	})
}

func TestLeaderReadsDuringATransferOnlyUntilTheElection(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		g := c.nodes[0].group()
		c.network.Stall("node0", "node2", 200*time.Millisecond)
		result := make(chan error)
		go func() { result <- g.TransferLeadership(t.Context(), 3, nil) }()
		time.Sleep(50 * time.Millisecond)
		_, err := readCount(g)
		require.NoError(t, err)
		c.network.Stall("node1", "node0", 300*time.Millisecond)
		c.network.Stall("node2", "node0", 300*time.Millisecond)
		c.mustIncrement(c.waitForLeader(c.nodes[2]), 1)
		require.True(t, g.Status().IsServing)
		_, err = readCount(g)
		require.ErrorIs(t, err, ErrNotLeader)
		require.NoError(t, <-result)
	})
}

// The last entry waits for the running sync and then for its own, which together exceed the timeout of a phase.
func TestTransferWaitsForTheLeadersOwnSyncs(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		g := c.nodes[0].group()
		c.nodes[0].disk.SetSyncLatency(850 * time.Millisecond)
		defer c.nodes[0].disk.SetSyncLatency(0)
		c.startProposal(g, 10)
		time.Sleep(20 * time.Millisecond)
		queued := c.startProposal(g, 10)
		time.Sleep(20 * time.Millisecond)
		require.NoError(t, g.TransferLeadership(t.Context(), 3, nil))
		require.NoError(t, (<-queued).err)
	})
}

func TestLeaderStepsDownWhenSentTransferFails(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		g := c.nodes[0].group()
		term := g.Status().Term
		c.network.Isolate("node2")
		require.ErrorIs(t, g.TransferLeadership(t.Context(), 3, []byte("holders")), ErrTransferFailed)
		require.False(t, g.Status().IsLeader && g.Status().Term == term)
		require.Nil(t, c.waitForLeader(c.nodes...).group().Status().Handover)
	})
}
