package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestAcknowledgedCommandsSurvivePowerLossOfAllNodes(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		require.EqualValues(t, 50, c.mustIncrement(c.nodes[0], 50))
		_, err := c.increment(c.nodes[1].group())
		require.ErrorIs(t, err, ErrNotLeader)
		for _, n := range c.nodes {
			n.crash()
		}
		for _, n := range c.nodes[1:] {
			n.start()
		}
		require.EqualValues(t, 51, c.mustIncrement(c.waitForLeader(c.nodes...), 1))
		c.nodes[0].start()
		c.waitForCount(51, c.nodes...)
	})
}

func TestWaitingCommandsShareEntries(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		var results []<-chan proposalResult
		for range 2000 {
			results = append(results, c.startProposal(c.nodes[0].group(), 20))
		}
		for i, result := range results {
			require.Equal(t, proposalResult{count: uint64(i + 1)}, <-result)
		}
		require.LessOrEqual(t, c.nodes[0].getStatistics().EntriesProposed, uint64(maxUncommittedEntries+2), "46 KB are two entries")
	})
}

func TestFollowerAppliesInBatchesAndWithinATick(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		measureMaxLag := func(interval time.Duration) (maxLag uint64) {
			for range 5 * followerApplyCount {
				count := c.mustIncrement(c.nodes[0], 1)
				time.Sleep(interval)
				maxLag = max(maxLag, count-getState(c.nodes[1].group()).Count)
			}
			return maxLag
		}
		require.EqualValues(t, followerApplyCount, measureMaxLag(time.Millisecond))
		c.waitForQuiescence(c.nodes...)
		require.EqualValues(t, 2, measureMaxLag(tickInterval*2/3), "appends that come more often than ticks suppress heartbeats")
	})
}

func TestAppendOfAMemberChangeKeepsItsCommitIndex(t *testing.T) {
	for entryType, expected := range map[raftpb.EntryType]uint64{raftpb.EntryNormal: 10, raftpb.EntryConfChange: 12, raftpb.EntryConfChangeV2: 12} {
		m := &message{commit: 12}
		m.raft.Entries = []*raftpb.Entry{{}, {Type: entryType.Enum()}}
		(&Group{host: &Host{}, commitIndex: 10}).deferCommit(m)
		require.Equal(t, expected, m.commit, entryType)
	}
}

func TestLargeAppendKeepsItsCommitIndex(t *testing.T) {
	m := &message{commit: 12}
	m.raft.Entries = []*raftpb.Entry{{Data: make([]byte, maxInlineBytes)}}
	(&Group{host: &Host{}, commitIndex: 10}).deferCommit(m)
	require.EqualValues(t, 12, m.commit)
}

func TestLeaderReplicatesInParallelWithItsSync(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		for _, n := range c.nodes {
			n.disk.SetSyncLatency(20 * time.Millisecond)
		}
		start := time.Now()
		c.mustIncrement(c.nodes[0], 1)
		require.InDelta(t, 21, time.Since(start).Milliseconds(), 1, "virtual milliseconds for one commit")
	})
}

func TestCommitCostsFourNetworkWrites(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		countFlushes := func() uint64 { return sumStatistics(c.nodes, func(s Statistics) uint64 { return s.Flushes }) }
		before, syncCount := countFlushes(), c.nodes[1].disk.SyncCount()
		for range 100 {
			c.mustIncrement(c.nodes[0], 1)
			time.Sleep(time.Millisecond)
		}
		require.InDelta(t, 430, countFlushes()-before, 30, "two appends and two responses per commit, plus heartbeats")
		require.InDelta(t, 100, c.nodes[1].disk.SyncCount()-syncCount, 5)
		c.waitForCount(100, c.nodes...)
	})
}

func TestLeaderWithoutMajorityRefusesBeforeProposing(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		g := c.nodes[0].group()
		lastIndex := g.GetProgress().LastIndex
		c.nodes[1].crash()
		c.nodes[2].crash()
		time.Sleep(5 * time.Millisecond)
		_, err := c.increment(g)
		require.ErrorIs(t, err, ErrNoQuorum)
		require.Equal(t, lastIndex, g.GetProgress().LastIndex)
		time.Sleep(3 * tickInterval)
		_, err = readCount(g)
		require.Error(t, err)
		require.True(t, c.nodes[0].host.Load().IsPeerDown(c.nodes[1].storeID))
		c.nodes[1].start()
		c.waitUntil("a command applies", func() bool {
			count, _ := c.increment(c.waitForLeader(c.nodes...).group())
			return count == 1
		})
	})
}

func TestQueuesAndCommandSizeAreBounded(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		g := c.nodes[0].group()
		require.ErrorIs(t, (<-c.startProposal(g, MaxCommandSize)).err, ErrCommandTooLarge)
		require.NoError(t, (<-c.startProposal(g, MaxCommandSize-8)).err)
		var last <-chan proposalResult
		for range maxUncommittedEntries {
			c.startProposal(g, 0)
			synctest.Wait()
		}
		for range 2 * (maxUncommittedFullEntries - maxUncommittedEntries) {
			c.startProposal(g, fullEntryBytes/2)
			synctest.Wait()
		}
		for range MaxQueuedProposals + 1 {
			last = c.startProposal(g, 0)
		}
		require.ErrorIs(t, (<-last).err, ErrOverloaded)
		time.Sleep(time.Second)
		c.mustIncrement(c.nodes[0], 1)
	})
}

func TestCallbacksMayReenterTheGroup(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		g := c.nodes[0].group()
		proposal := &testProposal{}
		proposal.finish = func(count uint64, _ error) {
			if count < 10 {
				g.Wake()
				g.ReadBarrier(func(error) { g.Propose(proposal) })
			}
		}
		g.Propose(proposal)
		c.waitForCount(10, c.nodes...)
	})
}

func TestMessagesLostInResetsAreRepairedWithoutElection(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		for i := range uint64(10) {
			result := c.startProposal(c.nodes[0].group(), 10)
			time.Sleep(time.Duration(i) * 170 * time.Microsecond)
			c.network.ResetConnections("node0", "node1")
			c.network.ResetConnections("node0", "node2")
			require.Equal(t, proposalResult{count: i + 1}, <-result)
			time.Sleep(time.Second)
			c.waitForCount(i+1, c.nodes...)
		}
		require.EqualValues(t, 1, countElections(c.nodes...))
	})
}

func TestSoleVoter(t *testing.T) {
	test := func(t *testing.T, c *testCluster) {
		n := c.nodes[0]
		c.createGroups(1, n)
		c.mustIncrement(n, 5)
		n.crash() // The stored commit index does not cover the last command.
		n.disk.SetSyncLatency(50 * time.Millisecond)
		n.start()
		c.waitUntil("the replica leads", func() bool { return n.group().Status().IsLeader })
		require.False(t, n.group().Status().IsServing)
		count, err := readCount(n.group())
		require.NoError(t, err)
		require.EqualValues(t, 5, count)
		require.ErrorIs(t, c.changeMembers(n, RemoveMember, n.describe(1)), ErrInvalidChange)

		c.addVoter(n, c.nodes[1], 2)
		require.ErrorIs(t, c.changeMembers(n, RemoveMember, n.describe(1)), ErrNotLeader)
		require.NoError(t, c.changeMembers(c.waitForLeader(c.nodes[1]), RemoveMember, n.describe(1)))
		require.EqualValues(t, 6, c.mustIncrement(c.nodes[1], 1))
		_, err = readCount(n.group())
		require.ErrorIs(t, err, ErrNotLeader)
	}
	t.Run("confirmation", func(t *testing.T) { runCluster(t, 2, test) })
	t.Run("ReadIndex", func(t *testing.T) { runCluster(t, 2, test, useVersion2) })
}
