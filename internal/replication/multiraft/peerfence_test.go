package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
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

// The leader keeps its term, since the reboot is short.
func TestCatchUpRepeatsAQueryThatPrecededTheRecords(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader, rebooted, fenced := c.nodes[0], c.nodes[1], c.nodes[2]
		c.createGroups(1, c.nodes...)
		c.waitForCount(c.mustIncrement(leader, 1), c.nodes...)
		fenced.crash()
		covered := rebooted.group().CheckCoverage(t.Context(), fenced.storeID, new(CoverageTarget))
		rebooted.rebootWithDisk(rebooted.disk.Clone())
		c.waitUntil("the leader has answered", func() bool { return len(rebooted.group().ListAwaitedStores()) == 1 })
		require.NotNil(t, rebooted.group().Status().Leader)
		rebooted.host.Load().SetRecordedFences([]*pb.PeerFence{{PeerStoreId: fenced.storeID, Groups: []*pb.CoveredGroup{covered}}})
		c.waitUntil("the replica has caught up", func() bool { return !rebooted.group().needsCatchUp.Load() })
	})
}

func TestLeaderOfFiveIsCoveredOnceAQuorumWithoutTheFencedVoterHasItsLog(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		leader, fenced := c.nodes[0], c.nodes[1]
		c.createGroups(1, c.nodes...)
		c.waitForCount(c.mustIncrement(leader, 1), c.nodes...)
		c.nodes[3].disk.SetStalled(true)
		c.nodes[4].disk.SetStalled(true)
		c.mustIncrement(leader, 1)
		leader.host.Load().InitializeFences([]uint64{fenced.storeID}, false, func() {})
		var target CoverageTarget
		require.Nil(t, leader.group().CheckCoverage(t.Context(), fenced.storeID, &target))
		c.nodes[3].disk.SetStalled(false)
		c.waitUntil("the group is covered", func() bool { return leader.group().CheckCoverage(t.Context(), fenced.storeID, &target) != nil })
	})
}

func TestCatchUpSkipsTwoOfFiveVotersOnlyWithBothRecordsInTheAnsweredTerm(t *testing.T) {
	for _, secondRecord := range []string{"current", "absent", "of a former term"} {
		t.Run(secondRecord, func(t *testing.T) {
			runCluster(t, 5, func(t *testing.T, c *testCluster) {
				leader, rebooted := c.nodes[0], c.nodes[1]
				c.createGroups(1, c.nodes...)
				c.waitForCount(c.mustIncrement(leader, 1), c.nodes...)
				var records []*pb.PeerFence
				for _, fenced := range c.nodes[3:] {
					fenced.crash()
					covered := rebooted.group().CheckCoverage(t.Context(), fenced.storeID, new(CoverageTarget))
					require.NotNil(t, covered)
					records = append(records, &pb.PeerFence{PeerStoreId: fenced.storeID, Groups: []*pb.CoveredGroup{covered}})
				}
				switch secondRecord {
				case "absent":
					records = records[:1]
				case "of a former term":
					records[1].Groups[0].Term--
				}
				rebooted.rebootWithDisk(rebooted.disk.Clone())
				rebooted.host.Load().SetRecordedFences(records)
				time.Sleep(10 * time.Second)
				require.Equal(t, secondRecord == "current", !rebooted.group().needsCatchUp.Load())
			})
		})
	}
}

func TestOnlyGroupsOfThreeAreRecordedBelowClusterVersion4(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		require.False(t, c.nodes[0].group().MayRecordCoverage())
	}, func(c *testCluster) { c.config.GetClusterVersion = func() schema.Version { return schema.Version3 } })
}
