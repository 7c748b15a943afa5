package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestMemberChangesAreVersionedAndValidated(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		leader, learner := c.nodes[0], c.nodes[3].describe(4)
		c.createGroups(1, c.nodes[:3]...)
		g := leader.group()
		require.NoError(t, g.ChangeMembers(t.Context(), 1, MemberChange{Type: AddLearner, Member: learner}))
		require.ErrorIs(t, g.ChangeMembers(t.Context(), 1, MemberChange{Type: RemoveMember, Member: learner}), ErrVersionMismatch)
		require.ErrorIs(t, c.changeMembers(leader, PromoteLearner, learner), ErrNotCaughtUp)
		require.ErrorIs(t, c.changeMembers(leader, AddLearner, c.nodes[1].describe(5)), ErrInvalidChange)
		require.ErrorIs(t, c.changeMembers(leader, RemoveMember, c.nodes[1].describe(5)), ErrInvalidChange)
		require.ErrorIs(t, c.changeMembers(leader, forceSoleVoter, learner), ErrInvalidChange)
		require.ErrorIs(t, c.changeMembers(c.nodes[1], RemoveMember, learner), ErrNotLeader)
		c.nodes[1].crash()
		time.Sleep(time.Second)
		require.ErrorIs(t, c.changeMembers(leader, RemoveMember, c.nodes[2].describe(3)), ErrNoQuorum)
		require.EqualValues(t, 2, g.Status().Descriptor.ConfigurationVersion)
	})
}

func TestInvalidDescriptorsAreRefused(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		n := c.nodes[0]
		require.ErrorContains(t, n.createGroup(nil), "missing")
		require.ErrorContains(t, n.createGroup(describeGroup(1)), "0 voters")
		require.ErrorContains(t, n.createGroup(describeGroup(1, n, n)), "twice")
		require.ErrorContains(t, n.createGroup(describeGroup(1, c.nodes[1])), "does not list store")
		require.Empty(t, n.host.Load().Groups())
	})
}

func TestRemovalIsReportedDurableOnlyAfterMajorityHasStoredIt(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		g := c.nodes[0].group()
		c.nodes[1].disk.SetSyncLatency(2 * time.Second)
		require.NoError(t, c.changeMembers(c.nodes[0], RemoveMember, c.nodes[2].describe(3)))
		require.False(t, g.GetProgress().IsConfigurationDurable())
		c.waitUntil("the removal is durable", func() bool { return g.GetProgress().IsConfigurationDurable() })
		for _, n := range c.nodes {
			n.crash()
		}
		// A replica that forgot the removal would need the deleted replica's vote.
		c.nodes[1].start()
		require.NoError(t, c.nodes[1].host.Load().WaitLoaded(t.Context()))
		require.Len(t, c.nodes[1].group().Status().Descriptor.Members, 2)
	})
}

// Scenario: a replica moves away from a crashed server, and later back to it.
func TestReplicaReturnsToStoreWithItsOldFiles(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		leader, n := c.nodes[0], c.nodes[2]
		original := describeGroup(testGroupID, c.nodes[:3]...)
		c.createGroups(1, c.nodes[:3]...)
		c.mustIncrement(leader, 10)
		n.crash()
		c.addVoter(leader, c.nodes[3], 4)
		require.NoError(t, c.changeMembers(leader, RemoveMember, n.describe(3)))
		c.mustIncrement(leader, 10)
		term := leader.group().Status().Term

		n.start()
		time.Sleep(10 * time.Second)
		_, err := readCount(n.group())
		require.ErrorIs(t, err, ErrNotLeader)
		c.addVoter(leader, n, 5)
		require.EqualValues(t, 5, n.group().ReplicaID())
		c.mustIncrement(leader, 10)
		c.waitForCount(30, c.nodes...)
		require.Equal(t, term, leader.group().Status().Term)

		// Delayed requests for the old replica change nothing.
		require.ErrorIs(t, n.createGroup(original), ErrReplicaDeleted)
		require.NoError(t, n.host.Load().DeleteReplica(testGroupID, 3))
		require.NoError(t, n.host.Load().JoinGroup(leader.group().Status().Descriptor))
		require.EqualValues(t, 30, getState(n.group()).Count)
	})
}

func TestDeletedReplicaStaysDeleted(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		n := c.nodes[0]
		g := n.group()
		inflight := c.startProposal(g, 10)
		require.NoError(t, n.host.Load().DeleteReplica(testGroupID, 1))
		require.ErrorIs(t, (<-inflight).err, ErrLeadershipLost)
		_, err := c.increment(g)
		require.ErrorIs(t, err, ErrNotLeader)
		c.waitForLeader(c.nodes...)
		n.crash()
		n.start()
		require.ErrorIs(t, n.createGroup(describeGroup(testGroupID, c.nodes...)), ErrReplicaDeleted)
		require.Nil(t, n.group())
	})
}

func TestConnectionsCloseWhenNoGroupNeedsThem(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		for _, n := range c.nodes {
			require.NoError(t, n.host.Load().DeleteReplica(testGroupID, 2))
		}
		time.Sleep(time.Second)
		for _, n := range c.nodes {
			host := n.host.Load()
			host.mutex.Lock()
			require.Empty(t, host.peers)
			host.mutex.Unlock()
		}
	})
}

func TestPeersFollowChangedAddresses(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		restart := func(n *testNode, port int) {
			n.crash()
			n.address = fmt.Sprintf("%s:%d", n.name, port)
			n.start()
		}
		restart(c.nodes[0], 7001)
		c.mustIncrement(c.waitForLeader(c.nodes...), 1)
		restart(c.nodes[0], 7002)
		restart(c.nodes[1], 7002)
		c.nodes[0].host.Load().SetAddress(c.nodes[1].storeID, c.nodes[1].address)
		require.EqualValues(t, 2, c.mustIncrement(c.waitForLeader(c.nodes...), 1))
	})
}

func TestForceMembersRecoversFromOneSurvivor(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes[:3]...)
		survivor := c.nodes[1]
		c.nodes[2].crash()
		c.mustIncrement(c.nodes[0], 5)
		require.ErrorContains(t, survivor.host.Load().ForceMembers(t.Context(), testGroupID), "has a leader")
		c.nodes[0].crash()
		time.Sleep(5 * time.Second)
		require.False(t, survivor.group().Status().IsLeader)
		for range 2 {
			require.NoError(t, survivor.host.Load().ForceMembers(t.Context(), testGroupID))
		}
		require.EqualValues(t, 6, c.mustIncrement(c.waitForLeader(survivor), 1))
		survivor.crash()
		survivor.start()
		c.addVoter(c.waitForLeader(survivor), c.nodes[3], 4)
		c.waitForCount(6, survivor, c.nodes[3])
		members := []*pb.GroupMember{survivor.describe(2), c.nodes[3].describe(4)}
		require.Equal(t, fmt.Sprint(members), fmt.Sprint(survivor.group().Status().Descriptor.Members))
	})
}

func TestHeartbeatPastTheLogReportsOldDisk(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		c.mustIncrement(c.nodes[0], 3)
		c.waitForQuiescence(c.nodes...)
		// The heartbeat is injected, because with a real roll-back the handshake already exposes the disk.
		n := c.nodes[1]
		c.nodes[0].injectHeartbeat(n, n.group().GetProgress().LastIndex+1)
		c.waitUntil("the store has failed", func() bool { return n.store.Err() != nil })
		require.ErrorContains(t, n.store.Err(), "acknowledged log index")
	})
}

func TestPeersRefuseStoreWithOldDisk(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		n := c.nodes[1]
		backup := n.disk.Clone()
		c.network.Isolate("node2")
		c.mustIncrement(c.nodes[0], 3)
		c.network.HealAll()
		time.Sleep(5 * time.Second)
		n.crash()
		n.disk = backup
		n.start()
		time.Sleep(5 * time.Second)
		require.Zero(t, n.getStatistics().MessagesReceived)
		require.True(t, c.nodes[0].host.Load().IsPeerDown(n.storeID))
	})
}
