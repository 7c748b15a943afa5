package multiraft

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func (n *testNode) rebootWithDisk(device *memorydisk.Disk) {
	n.crash()
	n.disk, n.mayHaveOldDisk = device, true
	n.start()
}

func TestRolledBackDiskGivesADeposedLeaderNoMajority(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		deposed, witness, restored := c.nodes[0], c.nodes[1], c.nodes[2]
		c.createGroups(1, c.nodes...)
		c.waitForCount(c.mustIncrement(deposed, 1), c.nodes...)
		c.waitForQuiescence(c.nodes...)
		deposed.pause()
		c.network.Cut(deposed.name, witness.name)
		c.network.Cut(deposed.name, restored.name)
		backup := restored.disk.Clone()
		acknowledgedCount := c.mustIncrement(c.waitForLeader(witness, restored), 10)
		witness.crash()
		restored.rebootWithDisk(backup)
		time.Sleep(time.Second)
		c.network.HealAll()
		deposed.resume()
		time.Sleep(300 * time.Millisecond)
		result := c.startProposal(deposed.group(), 100)
		count, err := readCount(deposed.group())
		require.Error(t, err, "the deposed leader read count %d after %d was acknowledged", count, acknowledgedCount)
		time.Sleep(5 * time.Second)
		witness.start()
		require.Error(t, (<-result).err)
	})
}

// The backup lists a voter that has since been replaced. Its successor, which is down, is the only other holder of the last entries.
func TestRolledBackDiskDoesNotCountARemovedVoter(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		lagging, removed, restored, added := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
		c.createGroups(1, c.nodes[:3]...)
		c.waitForQuiescence(c.nodes...)
		c.network.Cut(restored.name, lagging.name)
		c.network.Cut(restored.name, removed.name)
		backup := restored.disk.Clone()
		c.addVoter(lagging, added, 4)
		require.NoError(t, c.changeMembers(lagging, RemoveMember, removed.describe(2)))
		require.NoError(t, removed.host.Load().DeleteReplica(testGroupID, 2))
		require.NoError(t, lagging.group().TransferLeadership(t.Context(), 4, nil))
		c.waitForCount(c.mustIncrement(c.waitForLeader(added), 1), restored)
		lagging.crash()
		c.mustIncrement(added, 10)
		added.crash()
		restored.rebootWithDisk(backup)
		c.network.HealAll()
		lagging.start()
		time.Sleep(10 * time.Second)
		require.Zero(t, countElections(lagging, restored))
	})
}

func TestRebootedReplicaCatchesUpAfterASilentVoterWasReplaced(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		leader, removed, rebooted, added := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
		c.createGroups(1, c.nodes[:3]...)
		rebooted.crash()
		c.addVoter(leader, added, 4)
		require.NoError(t, c.changeMembers(leader, RemoveMember, removed.describe(2)))
		removed.crash()
		rebooted.rebootWithDisk(rebooted.disk.Clone())
		c.waitForCount(c.mustIncrement(leader, 3), rebooted)
		c.waitUntil("the store has caught up", func() bool { return !rebooted.store.NeedsCatchUp() })
		leader.crash()
		require.EqualValues(t, 4, c.mustIncrement(c.waitForLeader(rebooted, added), 1))
	})
}

// The only holder of the last entry cannot open its checkpoint for longer than MaxFailureCount reloads.
func TestRolledBackDiskComparesTheLogOfAFailedReplica(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		failed, lagging, restored := c.nodes[0], c.nodes[1], c.nodes[2]
		c.createGroups(1, c.nodes...)
		c.waitForCount(c.compactLog(failed, 50), c.nodes...)
		lagging.crash()
		backup := restored.disk.Clone()
		acknowledgedCount := c.mustIncrement(failed, 10)
		failed.crash()
		restored.rebootWithDisk(backup)
		remainingCount := failed.failOpens(".checkpoint", math.MaxInt64)
		failed.start()
		lagging.start()
		time.Sleep(2 * maxReloadDelay)
		require.GreaterOrEqual(t, failed.group().GetFailureCount(), uint32(MaxFailureCount))
		remainingCount.Store(0)
		c.waitUntil("the replica has loaded", func() bool { return failed.group().GetFailureCount() == 0 })
		require.Equal(t, acknowledgedCount+1, c.mustIncrement(c.waitForLeader(c.nodes...), 1))
	}, checkpointOften)
}

func TestRebootedReplicaVotesBesideAFailedReplicaWithoutLaterEntries(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		rebooted, failed := c.nodes[0], c.nodes[2]
		c.createGroups(1, c.nodes...)
		count := c.compactLog(rebooted, 50)
		c.waitForCount(count, c.nodes...)
		failed.crash()
		failed.failOpens(".checkpoint", math.MaxInt64)
		failed.start()
		rebooted.rebootWithDisk(rebooted.disk.Clone())
		require.Equal(t, count+1, c.mustIncrement(c.waitForLeader(c.nodes[:2]...), 1))
		require.NotZero(t, failed.group().GetFailureCount())
	}, checkpointOften)
}

func awaitManagers(c *testCluster) { c.config.AwaitsMembershipConfirmation = true }

// The replaced voter answers, or its address has another store. Its successor, which is down, has the last entries.
func TestRolledBackDiskAwaitsTheRecordedVoters(t *testing.T) {
	for _, variant := range []string{"erased", "not deleted", "backup after the promotion"} {
		t.Run(variant, func(t *testing.T) {
			runCluster(t, 4, func(t *testing.T, c *testCluster) {
				lagging, removed, restored, added := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
				c.createGroups(1, c.nodes[:3]...)
				c.waitForQuiescence(c.nodes...)
				backup := restored.disk.Clone()
				c.addVoter(lagging, added, 4)
				c.waitForCount(c.mustIncrement(lagging, 20), c.nodes...)
				if variant == "backup after the promotion" {
					backup = restored.disk.Clone()
				}
				require.NoError(t, c.changeMembers(lagging, RemoveMember, removed.describe(2)))
				require.NoError(t, lagging.group().TransferLeadership(t.Context(), 4, nil))
				c.waitForCount(c.mustIncrement(c.waitForLeader(added), 1), restored, lagging)
				lagging.crash()
				acknowledgedCount := c.mustIncrement(added, 10)
				added.crash()
				if variant == "erased" {
					removed.rebootWithDisk(memorydisk.New(9))
				}
				restored.rebootWithUnwitnessedDisk(backup)
				lagging.start()
				lagging.group().ConfirmMembership()
				time.Sleep(10 * time.Second)
				require.Zero(t, countElections(lagging, restored), "before SetRecordedReplicas")
				restored.host.Load().SetRecordedReplicas([]*pb.RecordedReplica{{PartitionId: testGroupID, ReplicaId: 3, VoterIds: []uint64{1, 3, 4}}})
				time.Sleep(10 * time.Second)
				require.Zero(t, countElections(lagging, restored))
				added.start()
				c.waitForCount(acknowledgedCount, lagging, restored)
				c.waitUntil("the store has caught up", func() bool { return !restored.store.NeedsCatchUp() })
			}, awaitManagers)
		})
	}
}

// rebootWithUnwitnessedDisk advances the sequence of device past what the peers have witnessed, so that they accept it.
func (n *testNode) rebootWithUnwitnessedDisk(device *memorydisk.Disk) {
	n.cluster.network.Isolate(n.name)
	witnessedSequence := n.store.SyncedSequence()
	n.rebootWithDisk(device)
	for n.store.SyncedSequence() <= witnessedSequence {
		require.NoError(n.cluster.t, n.store.PutMetadata("padding", []byte(time.Now().String())))
	}
	n.rebootWithDisk(n.disk.Clone())
	n.cluster.network.Rejoin(n.name)
}

// The backup precedes the replica, which the managers then order to join again.
func TestRolledBackDiskDoesNotVoteWithARejoinedReplica(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader, lagging, restored := c.nodes[0], c.nodes[1], c.nodes[2]
		c.createGroups(1, leader, lagging)
		backup := restored.disk.Clone()
		c.addLearner(leader, restored, 3)
		descriptor := leader.group().Status().Descriptor
		c.waitUntil("the learner is promoted", func() bool { return c.changeMembers(leader, PromoteLearner, restored.describe(3)) == nil })
		c.waitForCount(c.mustIncrement(leader, 20), c.nodes...)
		lagging.crash()
		acknowledgedCount := c.mustIncrement(leader, 10)
		leader.crash()
		restored.rebootWithUnwitnessedDisk(backup)
		require.NoError(t, restored.host.Load().JoinGroup(descriptor))
		lagging.start()
		lagging.group().ConfirmMembership()
		time.Sleep(10 * time.Second)
		require.Zero(t, countElections(lagging))
		leader.start()
		c.waitForCount(acknowledgedCount, c.nodes...)
	}, awaitManagers)
}

// No records are set, as in the managers' group.
func TestRolledBackDiskAwaitsAVoterWhoseAddressAnotherMemberHas(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader, lagging, restored := c.nodes[0], c.nodes[1], c.nodes[2]
		c.createGroups(1, c.nodes...)
		lagging.crash()
		backup := restored.disk.Clone()
		c.mustIncrement(leader, 10)
		leader.crash()
		restored.rebootWithUnwitnessedDisk(backup)
		restored.host.Load().SetAddress(leader.storeID, lagging.describe(2).Address)
		lagging.start()
		time.Sleep(10 * time.Second)
		require.Zero(t, countElections(lagging, restored))
	})
}

// The managers record no replica of the group on this store, as after a removal that the disk lacks.
func TestRolledBackDiskWithoutARecordAwaitsAVoterWhoseAddressIsReused(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		leader, lagging, restored, occupant := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
		c.createGroups(1, c.nodes[:3]...)
		lagging.crash()
		backup := restored.disk.Clone()
		c.mustIncrement(leader, 10)
		leader.crash()
		restored.rebootWithUnwitnessedDisk(backup)
		restored.host.Load().SetAddress(leader.storeID, occupant.describe(4).Address)
		restored.host.Load().SetRecordedReplicas(nil)
		lagging.start()
		lagging.group().ConfirmMembership()
		time.Sleep(10 * time.Second)
		require.Zero(t, countElections(lagging, restored))
	}, awaitManagers)
}

// The restored replica won a term with the vote of witness, and its backup precedes that. candidate knows of neither.
func TestRolledBackDiskDoesNotVoteAgainInAnAnsweredTerm(t *testing.T) {
	for name, restartsAfterCatchUp := range map[string]bool{"same process": false, "restart after the catch-up": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				witness, candidate, restored := c.nodes[0], c.nodes[1], c.nodes[2]
				c.createGroups(1, c.nodes...)
				c.waitForQuiescence(c.nodes...)
				c.network.Cut(candidate.name, witness.name)
				c.network.Cut(candidate.name, restored.name)
				candidate.group().mayBeDiscarded.Store(true) // It does not campaign until ConfirmMembership.
				time.Sleep(2 * silenceTimeout)
				backup := restored.disk.Clone()
				c.network.SetLinkDelay(restored.name, witness.name, 20*time.Millisecond, 20*time.Millisecond)
				go func(g *Group) { _ = g.TransferLeadership(t.Context(), 3, nil) }(witness.group())
				c.waitUntil("the transfer ends", func() bool { return restored.group().Status().IsLeader })
				wonTerm := restored.group().Status().Term
				c.network.Isolate(restored.name) // The first entry of wonTerm is lost.
				c.network.ResetConnections(restored.name, witness.name)

				restored.rebootWithUnwitnessedDisk(backup)
				restored.group().mayBeDiscarded.Store(true)
				witness.group().mayBeDiscarded.Store(true)
				c.waitUntil("the witness has answered", func() bool { return restored.group().Status().Term == wonTerm })
				witness.crash()
				c.network.HealAll()
				if restartsAfterCatchUp {
					require.NoError(t, restored.store.Flush())
					restored.crash()
					restored.mayHaveOldDisk = false // The next process sends no query.
					restored.start()
					restored.group().mayBeDiscarded.Store(true)
				}
				candidate.group().ConfirmMembership()
				require.Greater(t, c.waitForLeader(candidate, restored).group().Status().Term, wonTerm, "term %d has two leaders", wonTerm)
			})
		})
	}
}

// The restored replica acknowledges an entry and loses it. The other follower answers its query, and then acknowledges
// the entry too. The leader answers after it has lost the entry, which it had not synced.
func TestLeaderCommitsNoEntryBeforeItsOwnSync(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader, restored, follower := c.nodes[0], c.nodes[1], c.nodes[2]
		c.createGroups(1, c.nodes...)
		c.waitForCount(c.mustIncrement(leader, 1), c.nodes...)
		c.waitForQuiescence(c.nodes...)
		backup := restored.disk.Clone()
		setWriteLatency(leader.disk, 5*time.Second)
		c.network.Stall(leader.name, follower.name, 500*time.Millisecond)
		c.startProposal(leader.group(), 100)
		time.Sleep(10 * time.Millisecond)
		c.network.Cut(leader.name, restored.name)
		restored.rebootWithUnwitnessedDisk(backup)
		c.waitUntil("the follower has answered", func() bool { return len(restored.group().ListAwaitedStores()) == 1 })
		c.network.Cut(follower.name, restored.name)
		time.Sleep(700 * time.Millisecond)
		appliedCount := getState(follower.group()).Count

		leader.crash()
		c.network.Isolate(follower.name)
		c.network.Heal(leader.name, restored.name)
		leader.start()
		count, err := readCount(c.waitForLeader(leader, restored).group())
		require.NoError(t, err)
		require.GreaterOrEqual(t, count, appliedCount, "the new leader lacks a committed entry")
	})
}

// Without that, a crash of the peer would let it accept a copy of the disk from before the reboot.
func TestPeerSyncsTheSequenceOfARebootedStoreBeforeItAnswers(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		rebooted, witness := c.nodes[1], c.nodes[2]
		c.createGroups(1, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		rebooted.crash()
		copiedDisk := rebooted.disk.Clone()
		setWriteLatency(witness.disk, time.Second)
		rebooted.disk, rebooted.mayHaveOldDisk = rebooted.disk.Clone(), true
		setWriteLatency(rebooted.disk, 200*time.Millisecond)
		rebooted.start()
		c.waitUntil("both peers have answered", func() bool { return len(rebooted.group().ListAwaitedStores()) == 0 })
		witness.crash()
		rebooted.crash()
		witness.start()
		rebooted.disk = copiedDisk
		c.network.Isolate(rebooted.name)
		rebooted.start()
		require.True(t, witness.store.IsPeerDiskOld(rebooted.storeID, rebooted.store.StartSequence()))
	})
}

// The replica was down while the group replaced a voter, whose successor is now lost.
func TestWaiverCoversAVoterThatTheReplicaDoesNotKnow(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		leader, removed, rebooted, added := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
		c.createGroups(1, c.nodes[:3]...)
		rebooted.crash()
		c.addVoter(leader, added, 4)
		require.NoError(t, c.changeMembers(leader, RemoveMember, removed.describe(2)))
		count := c.mustIncrement(leader, 3)
		added.crash()
		c.waitUntil("the leader steps down", func() bool { return !leader.group().Status().IsLeader })
		rebooted.rebootWithDisk(rebooted.disk.Clone())
		host := rebooted.host.Load()
		host.SetRecordedReplicas([]*pb.RecordedReplica{{PartitionId: testGroupID, ReplicaId: 3, VoterIds: []uint64{1, 3, 4}}})
		time.Sleep(10 * time.Second)
		require.Contains(t, rebooted.group().ListAwaitedStores(), uint64(UnknownStoreID))
		require.False(t, leader.group().Status().IsLeader)
		host.WaiveAnswers([]uint64{added.storeID})
		require.Equal(t, count+1, c.mustIncrement(c.waitForLeader(leader), 1))
	}, awaitManagers)
}

// The stalled follower holds an entry in memory that the leader has lost with its power, and that no candidate can have.
func TestStalledFollowerStatesItsDurableLog(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		rebooted, stalled, third := c.nodes[0], c.nodes[1], c.nodes[2]
		c.createGroups(1, c.nodes...)
		count := c.mustIncrement(rebooted, 1)
		c.waitForCount(count, c.nodes...)
		stalled.disk.SetStalled(true)
		backup := rebooted.disk.Clone()
		c.network.Cut(rebooted.name, third.name)
		c.startProposal(rebooted.group(), 100)
		time.Sleep(200 * time.Millisecond)
		rebooted.rebootWithUnwitnessedDisk(backup)
		c.network.HealAll()
		time.Sleep(2 * downDiskThreshold)
		require.Equal(t, []uint64{stalled.storeID}, rebooted.group().ListAwaitedStores())
		rebooted.host.Load().AcceptUnwitnessedAnswers()
		require.Equal(t, count+1, c.mustIncrement(c.waitForLeader(rebooted, third), 1))
	})
}

// Only the stalled follower has the entries that the restored leader has lost.
func TestRolledBackDiskComparesTheLogOfAStalledFollower(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		restored, stalled, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
		c.createGroups(1, c.nodes...)
		c.waitForCount(c.mustIncrement(restored, 1), c.nodes...)
		lagging.crash()
		backup := restored.disk.Clone()
		count := c.mustIncrement(restored, 10)
		stalled.disk.SetStalled(true)
		restored.rebootWithUnwitnessedDisk(backup)
		restored.host.Load().AcceptUnwitnessedAnswers()
		lagging.start()
		time.Sleep(4 * downDiskThreshold)
		require.Nil(t, restored.group().Status().Leader)
		stalled.disk.SetStalled(false)
		time.Sleep(time.Second)
		require.Equal(t, count+1, c.mustIncrement(c.waitForLeader(c.nodes...), 1))
	})
}

// The leader holds an acknowledgement that the restored replica has lost, and counts it when its own sync ends.
func TestStalledLeaderStatesItsUnsyncedLog(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader, restored, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
		c.createGroups(1, c.nodes...)
		c.waitForCount(c.mustIncrement(leader, 1), c.nodes...)
		c.waitForQuiescence(c.nodes...)
		lagging.disk.SetStalled(true) // The leader then has no quorum to yield to.
		backup, syncedIndex := restored.disk.Clone(), leader.group().publishedCommitIndex.Load()
		leader.disk.SetStalled(true)
		c.startProposal(leader.group(), 100)
		time.Sleep(2 * downDiskThreshold)
		restored.rebootWithUnwitnessedDisk(backup)
		restored.host.Load().AcceptUnwitnessedAnswers()
		var stated *logPosition
		c.waitUntil("the leader has answered", func() bool {
			g := restored.group()
			require.NoError(t, g.execute(t.Context(), func(*groupBatch) error { stated = g.getMember(1).logEnd; return nil }))
			return stated != nil
		})
		require.True(t, leader.group().Status().IsLeader)
		require.Greater(t, stated.index, syncedIndex)
	})
}

func (n *testNode) blockLoads() (unblock func()) {
	unblocked := make(chan struct{})
	n.disk.SetFault(func(operation memorydisk.Operation, path string) error {
		if operation == memorydisk.OperationRead && strings.HasSuffix(path, ".checkpoint") {
			<-unblocked
		}
		return nil
	})
	return func() { close(unblocked) }
}

func TestAcceptedClaimLastsBeforeTheReplicaHasLoaded(t *testing.T) {
	for name, hasCounter := range map[string]bool{"restart": true, "reboot": false} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				stopped := c.nodes[0]
				c.createGroups(1, c.nodes...)
				c.waitForCount(c.compactLog(stopped, 50), c.nodes...)
				c.nodes[2].crash()
				require.NoError(t, stopped.store.RecordCleanShutdown(1))
				stopped.close()
				if stopped.mayHaveOldDisk = true; !hasCounter {
					stopped.disk = stopped.disk.Crash()
				}
				defer stopped.blockLoads()()
				c.network.Isolate(stopped.name)
				stopped.start()
				stopped.host.Load().EndCatchUp()
				time.Sleep(time.Second)
				require.True(t, stopped.store.NeedsCatchUp(), "no peer has accepted this run")
				c.network.Rejoin(stopped.name)
				c.waitUntil("the store has caught up", func() bool { return !stopped.store.NeedsCatchUp() })
				require.Nil(t, stopped.group().StateMachine())
			}, checkpointOften)
		})
	}
}

func TestLoadingReplicaStatesItsStoredLog(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		rebooted, loading := c.nodes[0], c.nodes[2]
		c.createGroups(1, c.nodes...)
		count := c.compactLog(rebooted, 50)
		c.waitForCount(count, c.nodes...)
		loading.crash()
		defer loading.blockLoads()()
		loading.start()
		rebooted.rebootWithDisk(rebooted.disk.Clone())
		require.Equal(t, count+1, c.mustIncrement(c.waitForLeader(c.nodes[:2]...), 1))
		require.Nil(t, loading.group().StateMachine())
	}, checkpointOften)
}
