package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestLeaderIsCoveredOnceTheThirdVoterHasItsLog(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader, fenced, third := c.nodes[0], c.nodes[1], c.nodes[2]
		c.createGroups(1, c.nodes...)
		c.waitForCount(c.mustIncrement(leader, 1), c.nodes...)
		third.disk.SetStalled(true)
		c.mustIncrement(leader, 1)
		leader.host.Load().InitializeFences([]uint64{fenced.storeID}, false, func() {})
		var target CoverageTarget
		require.Nil(t, leader.group().CheckCoverage(t.Context(), fenced.storeID, &target))
		require.Nil(t, fenced.group().CheckCoverage(t.Context(), leader.storeID, new(CoverageTarget)), "the fenced voter leads")
		third.disk.SetStalled(false)
		c.waitUntil("the group is covered", func() bool { return leader.group().CheckCoverage(t.Context(), fenced.storeID, &target) != nil })
		c.waitUntil("the fenced peer has connected", func() bool { return len(leader.host.Load().TakeReturnedPeers()) == 1 })
		require.True(t, leader.host.Load().IsPeerDown(fenced.storeID))
	})
}

func TestCatchUpSkipsACoveredVoterOnlyInTheRecordedConfiguration(t *testing.T) {
	for _, change := range []string{"none", "applied", "unapplied"} {
		t.Run(change, func(t *testing.T) {
			runCluster(t, 4, func(t *testing.T, c *testCluster) {
				third, rebooted, fenced, learner := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
				c.createGroups(1, c.nodes[:3]...)
				c.waitForCount(c.mustIncrement(third, 1), c.nodes[:3]...)
				fenced.crash()
				covered := rebooted.group().CheckCoverage(t.Context(), fenced.storeID, new(CoverageTarget))
				require.NotNil(t, covered)
				backup := rebooted.disk.Clone()
				switch change {
				case "applied":
					require.NoError(t, c.changeMembers(third, AddLearner, learner.describe(4)))
					c.mustIncrement(third, 1)
				case "unapplied":
					c.network.Cut(third.name, rebooted.name)
					require.Error(t, c.changeMembers(third, AddLearner, learner.describe(4)))
				}
				rebooted.crash()
				third.crash()
				c.network.HealAll()
				rebooted.start()
				rebooted.rebootWithUnwitnessedDisk(backup)
				third.start()
				rebooted.host.Load().SetRecordedFences([]*pb.PeerFence{{PeerStoreId: fenced.storeID, Groups: []*pb.CoveredGroup{covered}}})
				time.Sleep(10 * time.Second)
				require.Equal(t, change == "none", rebooted.group().Status().Leader != nil)
			})
		})
	}
}
