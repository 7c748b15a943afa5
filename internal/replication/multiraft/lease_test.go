package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

// requireLeaseExcludesElection fails if g has a lease while another replica leads. It returns the new leader.
func (c *testCluster) requireLeaseExcludesElection(g *Group, others ...*testNode) (leader *testNode) {
	c.t.Helper()
	c.waitUntil("another replica leads", func() bool {
		for _, n := range others {
			if n.group().Status().IsLeader {
				leader = n
			}
		}
		return leader != nil
	})
	require.False(c.t, g.HasLease(), "the old leader has a lease while %s leads", leader.name)
	return leader
}

func TestLeaseReadsSendNoMessages(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		before := countMessages(c.nodes...)
		for range 1000 {
			require.True(t, c.nodes[0].group().HasLease())
			require.False(t, c.nodes[1].group().HasLease())
			time.Sleep(7 * time.Millisecond)
		}
		require.Equal(t, before, countMessages(c.nodes...))
	})
}

func TestReadIndexBatchesOnlyReadsThatPrecedeIt(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		g := c.nodes[0].group()
		results := make(chan error, 100)
		for range cap(results) {
			g.ReadBarrier(func(err error) { results <- err })
		}
		for range cap(results) {
			require.NoError(t, <-results)
		}
		require.False(t, g.HasLease())
		require.EqualValues(t, 2, c.nodes[0].getStatistics().ReadIndexRounds)
	}, disableLeases)
}

func TestFollowersWaitOutTheLeaseAfterReset(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		c.network.ResetConnections("node0", "node1")
		c.network.ResetConnections("node0", "node2")
		c.network.Isolate("node0")
		require.True(t, c.nodes[0].group().HasLease())
		c.requireLeaseExcludesElection(c.nodes[0].group(), c.nodes[1:]...)
	})
}

// startLeaseOnOneFollower leaves node0 with a lease that rests on node1 alone, while node2 campaigns.
func startLeaseOnOneFollower(c *testCluster) *Group {
	c.createGroups(1, c.nodes...)
	c.waitForQuiescence(c.nodes...)
	c.network.Cut("node0", "node2")
	time.Sleep(3 * time.Second)
	require.NotZero(c.t, c.nodes[2].getStatistics().Campaigns)
	require.True(c.t, c.nodes[0].group().HasLease())
	return c.nodes[0].group()
}

// Without network delay, only the margin of supportDuration separates the two expiries.
func TestLeaseEndsBeforeTheSupportOfAFollowerWithAFastClock(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		g, follower := startLeaseOnOneFollower(c), c.nodes[1].group()
		c.network.Isolate("node0")
		for isReleased := false; !isReleased; time.Sleep(100 * time.Microsecond) {
			require.NoError(t, follower.execute(t.Context(), func(*burst) error {
				isReleased = follower.releaseSupport()
				return nil
			}))
			require.False(t, isReleased && g.HasLease(), "the leader has a lease after its follower is free to vote")
		}
		c.requireLeaseExcludesElection(g, c.nodes[1:]...)
	}, func(c *testCluster) {
		c.network.SetDelay(0, 0)
		c.nodes[1].clock.rateError = clock.MaxRateRatio - 1
	})
}

func TestRestartedFollowerDoesNotVoteForOneLease(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		g := startLeaseOnOneFollower(c)
		c.network.Isolate("node0")
		c.nodes[1].crash()
		c.nodes[1].start()
		c.requireLeaseExcludesElection(g, c.nodes[1:]...)
	})
}

func TestFollowerKeepsItsPromiseAfterLearningOfHigherTerm(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		g := startLeaseOnOneFollower(c)
		c.network.Isolate("node0")
		// A rejection with a higher term makes the library forget the leader.
		c.nodes[2].inject(c.nodes[1], envelope{}, &raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(),
			From: new(uint64(3)), To: new(uint64(2)), Term: new(g.Status().Term + 1), Reject: new(true)})
		c.requireLeaseExcludesElection(g, c.nodes[1:]...)
	})
}

func TestLeaseIgnoresSupportFromAnotherEpoch(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		g := startLeaseOnOneFollower(c)
		// node1's store supports node0 again, but its replica never acknowledges the term again.
		c.nodes[1].group().close()
		c.nodes[1].crash()
		c.nodes[1].start()
		c.nodes[1].group().close()
		time.Sleep(time.Second)
		require.False(t, c.nodes[0].host.Load().IsPeerDown(c.nodes[1].storeID))
		require.True(t, g.Status().IsLeader)
		require.False(t, g.HasLease())
		_, err := readCount(g)
		require.ErrorIs(t, err, ErrNoQuorum)
	})
}

// Scenario: a leader is paused with reads in flight, and resumes after its successor has committed.
func TestPausedLeaderServesNoStaleRead(t *testing.T) {
	test := func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		old := c.nodes[0].group()
		c.mustIncrement(c.nodes[0], 1)
		c.network.SetDelay(10*time.Millisecond, 10*time.Millisecond)
		old.ReadBarrier(func(error) {})
		time.Sleep(15 * time.Millisecond) // The responses are on their way.
		c.nodes[0].pause()
		c.mustIncrement(c.waitForLeader(c.nodes[1:]...), 1)
		c.nodes[0].clock.pausedAt.Store(0)
		require.True(t, old.Status().IsServing)
		results := make(chan error, 20)
		for i := range cap(results) {
			old.ReadBarrier(func(err error) { results <- err })
			if i == 0 {
				c.nodes[0].resume()
			}
			time.Sleep(time.Duration(i) * time.Millisecond)
		}
		for range cap(results) {
			require.Error(t, <-results)
		}
	}
	t.Run("leases", func(t *testing.T) { runCluster(t, 3, test) })
	t.Run("ReadIndex", func(t *testing.T) { runCluster(t, 3, test, disableLeases) })
}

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

func TestLeaderUsesReadIndexAfterTimeoutNow(t *testing.T) {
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
		require.EqualValues(t, 1, c.nodes[0].getStatistics().ReadIndexRounds)
		c.network.Stall("node1", "node0", 300*time.Millisecond)
		c.network.Stall("node2", "node0", 300*time.Millisecond)
		c.requireLeaseExcludesElection(g, c.nodes[2])
		require.NoError(t, <-result)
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
