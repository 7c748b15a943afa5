package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// enterJointConfiguration makes nodes[3] the incoming voter and nodes[2] the outgoing one.
func (c *testCluster) enterJointConfiguration() {
	c.createGroups(1, c.nodes[:3]...)
	leader := c.nodes[0]
	c.addLearner(leader, c.nodes[3], 4)
	change := MemberChange{Type: PromoteLearner, Member: c.nodes[3].describe(4)}
	for _, change.OutgoingReplicaID = range []uint64{4, 9} {
		require.ErrorIs(c.t, leader.group().ChangeMembers(c.t.Context(), 2, change), ErrInvalidChange)
	}
	change.OutgoingReplicaID = 3
	c.waitUntil("the learner is promoted", func() bool { return leader.group().ChangeMembers(c.t.Context(), 2, change) == nil })
	c.waitForCount(c.mustIncrement(leader, 200), c.nodes...)
}

func TestJointConfigurationSurvivesLossOfIncomingAndOutgoingVoters(t *testing.T) {
	for name, option := range map[string]func(*testCluster){"log": func(*testCluster) {}, "checkpoint": checkpointOften} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, func(t *testing.T, c *testCluster) {
				c.enterJointConfiguration()
				for _, n := range c.nodes {
					n.crash()
				}
				c.nodes[0].start()
				c.nodes[1].start()
				leader := c.waitForLeader(c.nodes[:2]...)
				count, err := readCount(leader.group())
				require.NoError(t, err)
				require.EqualValues(t, 200, count)
				require.ErrorIs(t, c.changeMembers(leader, RemoveMember, c.nodes[3].describe(4)), ErrInvalidChange)
				require.NoError(t, c.changeMembers(leader, RemoveMember, c.nodes[2].describe(3)))
				c.nodes[3].start()
				c.waitForCount(c.mustIncrement(leader, 1), c.nodes[3])
				leader.crash()
				require.EqualValues(t, 202, c.mustIncrement(c.waitForLeader(c.nodes...), 1))
			}, option)
		})
	}
}

func TestJointConfigurationNeedsBothMajorities(t *testing.T) {
	for name, survivorIndex := range map[string]int{"outgoing": 2, "incoming": 3} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, func(t *testing.T, c *testCluster) {
				c.enterJointConfiguration()
				c.nodes[1].crash()
				c.nodes[5-survivorIndex].crash()
				_, err := c.increment(c.nodes[0].group())
				require.Error(t, err)

				survivor := c.nodes[survivorIndex]
				c.nodes[0].crash()
				time.Sleep(2 * time.Second)
				require.NoError(t, survivor.host.Load().ForceMembers(t.Context(), testGroupID))
				require.Greater(t, c.mustIncrement(c.waitForLeader(survivor), 1), uint64(200))
			})
		})
	}
}
