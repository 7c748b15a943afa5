package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (n *testNode) getLastIndex() uint64 {
	index, _ := n.store.GetReplica(testGroupID).LastIndex()
	return index
}

// findSpare returns the follower among c.nodes[1:3] that lacks a new entry, and the other.
func (c *testCluster) findSpare() (spare, primary *testNode) {
	c.nodes[0].preferPeers(c.nodes[1])
	c.waitUntil("a follower is spare", func() bool {
		c.mustIncrement(c.nodes[0], 1)
		return c.nodes[2].getLastIndex() < c.nodes[0].getLastIndex()
	})
	return c.nodes[2], c.nodes[1]
}

func TestSpareFollowersGetMergedAppends(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		t.Run(fmt.Sprint(voterCount), func(t *testing.T) {
			runCluster(t, voterCount, func(t *testing.T, c *testCluster) {
				const entryCount = 500
				c.createGroups(1, c.nodes...)
				messageCount := countMessages(c.nodes...)
				c.waitForCount(c.mustIncrement(c.nodes[0], entryCount), c.nodes...)
				requiredCount := entryCount * 2 * (voterCount / 2)
				require.Less(t, int(countMessages(c.nodes...)-messageCount), requiredCount*5/4)
				c.waitForQuiescence(c.nodes...)
			}, useBatching)
		})
	}
}

func TestSpareFollowerReplacesALateOne(t *testing.T) {
	for name, delay := range map[string]func(n *testNode) (undo func()){
		"paused":        func(n *testNode) func() { n.pause(); return n.resume },
		"stalled disk":  func(n *testNode) func() { n.disk.SetStalled(true); return func() { n.disk.SetStalled(false) } },
		"slow disk":     func(n *testNode) func() { n.disk.SetSyncLatency(30 * time.Millisecond); return func() {} },
		"stuck replica": (*testNode).suspendReplica,
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				leader := c.nodes[0]
				c.createGroups(1, c.nodes...)
				c.mustIncrement(leader, 50)
				_, primary := c.findSpare()
				defer delay(primary)()
				hedgeCount := leader.getStatistics().Hedges
				for range 300 {
					start := time.Now()
					c.mustIncrement(leader, 1)
					require.Less(t, time.Since(start), 12*time.Millisecond)
				}
				require.InDelta(t, 3, leader.getStatistics().Hedges-hedgeCount, 2, "the leader stops waiting for the late follower")
			}, useBatching)
		})
	}
}

func TestFailoverKeepsEntriesThatTheSpareFollowerLacks(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		spare, primary := c.findSpare()
		count := getState(c.nodes[0].group()).Count
		c.nodes[0].crash()
		start := time.Now()
		require.Equal(t, count+1, c.mustIncrement(c.waitForLeader(spare, primary), 1))
		require.Less(t, time.Since(start), 300*time.Millisecond)
	}, useBatching)
}

func TestSpareFollowerCatchesUpAtOnceWhenItIsNeeded(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		leader := c.nodes[0].group()
		spare, _ := c.findSpare()
		leader.SendCommitIndex(3)
		time.Sleep(4 * time.Millisecond)
		require.Equal(t, getState(leader), getState(spare.group()))

		c.findSpare()
		start := time.Now()
		require.NoError(t, leader.TransferLeadership(t.Context(), 3, nil))
		require.Less(t, time.Since(start), 15*time.Millisecond)
	}, useBatching)
}

func TestSyncsKeepTheirInterval(t *testing.T) {
	const interval = 10 * time.Millisecond
	runCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		time.Sleep(time.Second)
		start := time.Now()
		c.mustIncrement(c.nodes[0], 1)
		require.Less(t, time.Since(start), interval/2, "a sync after a pause starts at once")
		c.mustIncrement(c.nodes[0], 20)
		require.InDelta(t, 20*interval, time.Since(start), float64(interval/2))
	}, func(c *testCluster) { c.nodes[0].batching.PolicyWithoutLoop.SyncInterval = interval })
}
