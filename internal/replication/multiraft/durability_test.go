package multiraft

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
)

// setWriteLatency delays each write before it reaches the medium, so a power loss during the delay discards it.
func setWriteLatency(disk *memorydisk.Disk, latency time.Duration) {
	disk.SetFault(func(operation memorydisk.Operation, _ string) error {
		if operation == memorydisk.OperationWrite {
			time.Sleep(latency)
		}
		return nil
	})
}

// TestPowerLossAfterElectionKeepsReplicasEqual cuts the power of all nodes during a leader transfer. The target
// has a slow disk, so the two other votes would elect it before its own term and vote are durable.
func TestPowerLossAfterElectionKeepsReplicasEqual(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		oldLeader, target, follower := c.nodes[0], c.nodes[1], c.nodes[2]
		c.createGroups(1, c.nodes...)
		c.mustIncrement(oldLeader, 3)
		c.waitForQuiescence(c.nodes...)

		setWriteLatency(target.disk, 100*time.Millisecond)
		t.Logf("term before the transfer: %d", target.group().Status().Term)
		setWriteLatency(follower.disk, 20*time.Millisecond)
		go func(g *Group) { _ = g.TransferLeadership(t.Context(), 2, nil) }(oldLeader.group())
		c.waitUntil("the target leads", func() bool { return target.group().Status().IsLeader })
		firstTerm := target.group().Status().Term
		c.startProposal(target.group(), 100) // It is never acknowledged.
		time.Sleep(8 * time.Millisecond)
		var crashes sync.WaitGroup
		for _, n := range c.nodes {
			crashes.Go(n.crash)
		}
		crashes.Wait()

		target.start()
		follower.start()
		for _, n := range []*testNode{target, follower} {
			state, _, _ := n.store.GetReplica(testGroupID).InitialState()
			lastIndex, _ := n.store.GetReplica(testGroupID).LastIndex()
			t.Logf("%s restarts with term %d, vote %d, last index %d", n.name, state.GetTerm(), state.GetVote(), lastIndex)
		}
		leader := c.waitForLeader(target, follower)
		assert.Greater(t, leader.group().Status().Term, firstTerm, "%s leads in term %d for the second time", leader.name, firstTerm)
		count := c.mustIncrement(leader, 1) // It is acknowledged.
		oldLeader.start()
		c.waitForCount(count, c.nodes...)
		require.Equal(t, getState(leader.group()), getState(oldLeader.group()), "state of %s", oldLeader.name)
	})
}
