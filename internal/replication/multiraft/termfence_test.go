package multiraft

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
)

// The leader's clock stops while it holds the acknowledgement of the restored replica. The entry reaches one more
// follower only after that follower has answered the restored replica.
func TestLostAcknowledgementCommitsNothingAmongFiveVoters(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		leader, restored, late := c.nodes[0], c.nodes[1], c.nodes[2]
		c.createGroups(1, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		backup := restored.disk.Clone()
		for _, n := range c.nodes[2:] {
			n.stopClock() // It keeps its leader.
			c.network.Cut(leader.name, n.name)
		}
		result := c.startProposal(leader.group(), 100)
		time.Sleep(10 * time.Millisecond)
		leader.stopClock()
		c.network.Cut(leader.name, restored.name)
		restored.rebootWithUnwitnessedDisk(backup)
		c.waitUntil("the restored replica may serve", func() bool { return restored.group().supportedTerm.Load() != 0 })
		c.network.Cut(late.name, restored.name)
		c.network.Heal(leader.name, late.name)
		time.Sleep(5 * time.Second)
		leader.crash()
		late.crash()
		for _, n := range c.nodes[3:] {
			n.resume()
		}
		count, err := readCount(c.waitForLeader(c.nodes...).group())
		require.NoError(t, err)
		require.GreaterOrEqual(t, count, (<-result).count, "the new leader lacks a committed entry")
	})
}

func TestFiveVotersServeAfterOneIsLostAndOthersReboot(t *testing.T) {
	for name, rebootedCount := range map[string]int{"one": 1, "two": 2, "all": 4} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 5, func(t *testing.T, c *testCluster) {
				c.createGroups(1, c.nodes...)
				count := c.mustIncrement(c.nodes[0], 3)
				c.nodes[4].crash()
				for _, n := range c.nodes[:rebootedCount] {
					n.rebootWithDisk(n.disk.Clone())
				}
				for _, n := range c.nodes[:rebootedCount] {
					require.Less(t, c.waitUntil("the store has caught up", func() bool { return !n.store.NeedsCatchUp() }), 3*time.Second)
				}
				require.Equal(t, count+1, c.mustIncrement(c.waitForLeader(c.nodes...), 1))
			})
		})
	}
}

func TestRebootCausesNoElectionIfEveryVoterAnswers(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		term, rebooted := c.nodes[0].group().Status().Term, c.nodes[1]
		rebooted.rebootWithDisk(rebooted.disk.Clone())
		time.Sleep(5 * time.Second)
		require.False(t, rebooted.store.NeedsCatchUp())
		require.Equal(t, term, c.nodes[0].group().Status().Term)
	})
}

func TestFenceNeedsAnswersWithItsDurableTerm(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		rebooted, slow := c.nodes[1], c.nodes[2]
		c.createGroups(1, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		c.nodes[4].crash()
		rebooted.rebootWithDisk(rebooted.disk.Clone())
		c.waitUntil("three voters have answered", func() bool { return len(rebooted.group().ListAwaitedStores()) == 0 })
		slow.disk.SetStalled(true)
		delayedAnswer := &raftpb.Message{Type: kindQuery.Enum(), From: new(uint64(3)), To: new(uint64(2)), Term: new(slow.group().Status().Term)}
		time.Sleep(4 * time.Second)
		slow.inject(rebooted, envelope{flags: flagLogEnd}, delayedAnswer)
		time.Sleep(time.Second)
		require.Zero(t, rebooted.group().supportedTerm.Load())
		slow.disk.SetStalled(false)
		c.waitUntil("the store has caught up", func() bool { return !rebooted.store.NeedsCatchUp() })
	})
}

func TestPreVoteLeavesTheVoterOneTermBehindTheCandidate(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		voter, candidate := c.nodes[1], c.nodes[2]
		c.createGroups(1, c.nodes...)
		defer candidate.suspendReplica()()
		c.nodes[0].crash()
		c.waitUntil("the voter has no leader", func() bool { return voter.group().Status().Leader == nil })
		candidate.inject(voter, envelope{}, &raftpb.Message{Type: raftpb.MsgPreVote.Enum(), From: new(uint64(3)), To: new(uint64(2)),
			Term: new(uint64(10)), LogTerm: new(uint64(9)), Index: new(uint64(99))})
		time.Sleep(10 * time.Millisecond)
		require.EqualValues(t, 9, voter.group().Status().Term)
	})
}

// The last entry is on the leader, which is down, on a disk that is rolled back, and on a disk that is erased.
func TestRolledBackDiskAwaitsTheLastCopyBesideAnErasedVoter(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		leader, restored, erased := c.nodes[0], c.nodes[1], c.nodes[2]
		c.createGroups(1, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		backup := restored.disk.Clone()
		for _, n := range c.nodes[3:] {
			n.crash()
		}
		acknowledgedCount := c.mustIncrement(leader, 10)
		leader.crash()
		erased.rebootWithDisk(memorydisk.New(9))
		restored.rebootWithUnwitnessedDisk(backup)
		for _, n := range c.nodes[3:] {
			n.start()
		}
		time.Sleep(10 * time.Second)
		leader.start()
		count, err := readCount(c.waitForLeader(c.nodes...).group())
		require.NoError(t, err)
		require.Equal(t, acknowledgedCount, count, "the new leader lacks committed entries")
	})
}

// One disk at a time is rolled back, while random links are cut and other voters crash.
func TestFiveVotersKeepCommittedEntriesUnderRandomRollbacks(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runCluster(t, 5, func(t *testing.T, c *testCluster) {
				c.createGroups(1, c.nodes...)
				random := rand.New(rand.NewPCG(seed, 0))
				checker := &counterChecker{t: t, increments: map[uint64]bool{}}
				var isDone atomic.Bool
				var clients sync.WaitGroup
				defer clients.Wait()
				defer isDone.Store(true)
				for _, n := range c.nodes {
					n.mayHaveOldDisk = true
					clientRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
					clients.Go(func() { c.runClient(n, testGroupID, checker, clientRandom, &isDone) })
				}
				changeLinks := func() {
					for i, first := range c.nodes {
						for _, second := range c.nodes[:i] {
							if c.network.Heal(first.name, second.name); random.IntN(3) == 0 {
								c.network.Cut(first.name, second.name)
							}
						}
					}
					time.Sleep(time.Duration(random.IntN(1200)) * time.Millisecond)
				}
				for range 6 {
					order := random.Perm(len(c.nodes))
					restored, other := c.nodes[order[0]], c.nodes[order[1]]
					backup := restored.disk.Clone()
					changeLinks()
					restored.rebootWithUnwitnessedDisk(backup)
					changeLinks()
					other.rebootWithDisk(other.disk.Clone())
					changeLinks()
					changeLinks()
					c.network.HealAll()
					c.waitUntil("every store has caught up", func() bool {
						if restored.store.Err() != nil { // A leader that remembers a lost acknowledgement has reported the old disk.
							c.waitForLeader(c.nodes...).rebootWithDisk(c.waitForLeader(c.nodes...).disk.Clone())
							restored.rebootWithDisk(restored.disk.Clone())
						}
						return !slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.store.NeedsCatchUp() })
					})
				}
			})
		})
	}
}
