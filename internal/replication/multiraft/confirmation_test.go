package multiraft

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

func startRead(g *Group) <-chan error {
	result := make(chan error, 1)
	g.ReadBarrier(func(err error) { result <- err })
	return result
}

// measureRead returns the virtual time of a read, which must succeed.
func (c *testCluster) measureRead(g *Group) time.Duration {
	c.t.Helper()
	start := time.Now()
	require.NoError(c.t, <-startRead(g))
	return time.Since(start)
}

// stopClock also stops the ticks, so the node neither detects a failure nor steps down. Its connections still work.
func (n *testNode) stopClock() { n.clock.pausedAt.Store(int64(n.clock.Now())) }

// preferPeers makes the node's reads ask the preferred peers first.
func (n *testNode) preferPeers(preferred ...*testNode) {
	for _, p := range n.host.Load().listPeers() {
		p.roundTripTime.Store(int64(time.Hour))
	}
	for _, other := range preferred {
		n.getPeer(other).roundTripTime.Store(0)
	}
}

// suspendReplica keeps the replica from running, and so from learning of a later term, until the result is called.
func (n *testNode) suspendReplica() (resume func()) {
	g := n.group()
	require.NoError(n.cluster.t, g.acquire(n.cluster.t.Context()))
	return func() { g.host.submit(g) }
}

// requireUnconfirmed fails if the read succeeds within a second. The leader cannot run meanwhile, so the read waits.
func (c *testCluster) requireUnconfirmed(result <-chan error) {
	c.t.Helper()
	select {
	case err := <-result:
		require.Error(c.t, err, "the read was confirmed")
	case <-time.After(time.Second):
	}
}

func TestReadsTakeOneRoundTripAndWakeNoGroup(t *testing.T) {
	for _, voterCount := range []int{1, 2, 3, 5} {
		t.Run(fmt.Sprint(voterCount), func(t *testing.T) {
			runCluster(t, voterCount, func(t *testing.T, c *testCluster) {
				c.createGroups(1, c.nodes...)
				c.waitForQuiescence(c.nodes...)
				c.network.SetDelay(time.Millisecond, time.Millisecond)
				messageCount := countMessages(c.nodes...)
				for range 100 {
					startRead(c.nodes[0].group()) // The next read does not wait for this one.
					time.Sleep(100 * time.Microsecond)
					require.LessOrEqual(t, c.measureRead(c.nodes[0].group()), 2*time.Millisecond)
				}
				require.Equal(t, messageCount, countMessages(c.nodes...))
				require.EqualValues(t, 200*(voterCount/2), c.nodes[0].getStatistics().ReadConfirmations)
			})
		})
	}
}

func TestReadsUseReadIndexBelowVersion3(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		var results []<-chan error
		for range 100 {
			results = append(results, startRead(c.nodes[0].group()))
		}
		for _, result := range results {
			require.NoError(t, <-result)
		}
		statistics := c.nodes[0].getStatistics()
		require.Zero(t, statistics.ReadConfirmations)
		require.EqualValues(t, 2, statistics.ReadIndexRounds, "a read joins no round that began before it")
	}, useVersion2)
}

// The previous run may have been of the second release, whose leader counts on the promise for its lease.
func TestRestartedFollowerDelaysItsVoteOnlyBelowVersion3(t *testing.T) {
	for _, version := range []schema.Version{schema.Version2, schema.Version3} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				c.createGroups(1, c.nodes...)
				c.nodes[0].crash()
				c.nodes[1].crash()
				time.Sleep(10 * time.Millisecond)
				c.nodes[1].start()
				start := time.Now()
				c.waitForLeader(c.nodes[1:]...)
				require.Equal(t, version < schema.Version3, time.Since(start) >= releasedSupportDuration)
			}, func(c *testCluster) { c.config.GetClusterVersion = func() schema.Version { return version } })
		})
	}
}

// A follower that is cut off from the majority together with the leader stays in its term.
func TestReadNeedsAQuorumOfFiveVoters(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		deposed, loyal := c.nodes[0], c.nodes[1]
		c.createGroups(1, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		defer deposed.suspendReplica()()
		defer loyal.suspendReplica()()
		for _, n := range c.nodes[2:] {
			n.group().Wake()
		}
		c.mustIncrement(c.waitForLeader(c.nodes[2:]...), 1)
		deposed.preferPeers(loyal)
		c.requireUnconfirmed(startRead(deposed.group()))
		require.EqualValues(t, 1, deposed.getStatistics().ReadConfirmations)
	})
}

func TestReadNeedsAQuorumOfAJointConfiguration(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		leader, incoming := c.nodes[0], c.nodes[3]
		c.createGroups(1, c.nodes[:3]...)
		c.addLearner(leader, incoming, 4)
		g := leader.group()
		c.measureRead(g)
		require.Len(t, g.readQuorum.Load().voters, 2, "a learner confirms no read")
		c.waitUntil("the learner is promoted", func() bool {
			return g.ChangeMembers(t.Context(), g.Status().Descriptor.ConfigurationVersion,
				MemberChange{Type: PromoteLearner, Member: incoming.describe(4), OutgoingReplicaID: 3}) == nil
		})
		c.waitForQuiescence(c.nodes...)
		defer leader.suspendReplica()()
		leader.preferPeers(incoming)
		c.network.Isolate(c.nodes[1].name)
		c.network.Isolate(c.nodes[2].name)
		c.requireUnconfirmed(startRead(g))
	})
}

// The response to an earlier read arrives after the successor has committed. The leader's clock shows no delay.
func TestReadUsesNoEarlierConfirmation(t *testing.T) {
	test := func(t *testing.T, c *testCluster) {
		deposed := c.nodes[0]
		c.createGroups(1, c.nodes...)
		c.mustIncrement(deposed, 1)
		c.network.SetDelay(5*time.Millisecond, 5*time.Millisecond)
		earlier := startRead(deposed.group())
		time.Sleep(7 * time.Millisecond) // The responses are on their way.
		deposed.pause()
		c.mustIncrement(c.waitForLeader(c.nodes[1:]...), 1)
		require.True(t, deposed.group().Status().IsServing)
		later := startRead(deposed.group())
		c.network.Resume(deposed.name)
		t.Log("the earlier read may succeed:", <-earlier)
		require.Error(t, <-later)
	}
	t.Run("confirmation", func(t *testing.T) { runCluster(t, 3, test) })
	t.Run("ReadIndex", func(t *testing.T) { runCluster(t, 3, test, useVersion2) })
}

func TestLeaderWithAStoppedClockServesNoStaleRead(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		deposed := c.nodes[0]
		c.createGroups(1, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		c.measureRead(deposed.group())
		deposed.stopClock()
		c.network.Isolate(deposed.name)
		c.mustIncrement(c.waitForLeader(c.nodes[1:]...), 1)
		for _, n := range c.nodes[1:] {
			n.stopClock()
		}
		require.True(t, deposed.group().Status().IsServing)
		result := startRead(deposed.group())
		c.requireUnconfirmed(result)
		c.network.HealAll()
		c.requireUnconfirmed(result)
	})
}

// The successor is elected with the vote of the former leader. The other follower stays in the former term.
func TestReadFailsIfTheLeaderHasLeftItsTerm(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		deposed, successor, loyal := c.nodes[0], c.nodes[1], c.nodes[2]
		c.createGroups(1, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		defer loyal.suspendReplica()()
		deposed.preferPeers(loyal)
		c.network.SetLinkDelay(loyal.name, deposed.name, 15*time.Millisecond, 15*time.Millisecond)
		earlier := startRead(deposed.group())
		require.NoError(t, deposed.group().TransferLeadership(t.Context(), 2, nil))
		c.mustIncrement(c.waitForLeader(successor), 1)
		require.ErrorIs(t, <-startRead(deposed.group()), ErrNotLeader)
		require.ErrorIs(t, <-earlier, ErrNotLeader)
		require.EqualValues(t, 1, deposed.getStatistics().ReadConfirmations)
	})
}

func TestFollowerConfirmsNoEarlierTermOnceItsVoteCanLeave(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		deposed, successor, voter := c.nodes[0], c.nodes[1], c.nodes[2]
		c.createGroups(1, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		defer deposed.suspendReplica()()
		// The voter's round does not end, as if its thread had been preempted while it queued the write of its vote.
		g, term := voter.group(), voter.group().Status().Term
		require.NoError(t, g.acquire(t.Context()))
		defer g.host.submit(g)
		request := &message{kind: raftpb.MsgVote, from: 2, to: 3, term: term + 1, index: g.lastIndex, logTerm: term, sender: voter.getPeer(successor)}
		request.raft.Context = []byte(transferContext)
		request.bindFields()
		g.step(&groupBatch{}, request)
		state := g.raw.BasicStatus()
		require.EqualValues(t, 2, state.GetVote())
		deposed.preferPeers(voter)
		c.requireUnconfirmed(startRead(deposed.group()))
	})
}

// In each case the follower that the deposed leader asks is in that leader's term.
func TestFollowerThatMayHaveLostATermConfirmsNoRead(t *testing.T) {
	for name, prepare := range map[string]func(c *testCluster, follower *testNode){
		"catching up": func(c *testCluster, follower *testNode) {
			c.nodes[2].crash()
			follower.rebootWithDisk(follower.disk.Clone())
		},
		"may be discarded": func(c *testCluster, follower *testNode) {
			follower.crash()
			awaitManagers(c)
			follower.start()
		},
		"deleted": func(c *testCluster, follower *testNode) {
			require.NoError(c.t, follower.host.Load().DeleteReplica(testGroupID, 2))
		},
		"replaced": func(c *testCluster, follower *testNode) {
			descriptor := describeGroup(testGroupID, c.nodes...)
			descriptor.Members[1].ReplicaId = 9
			require.NoError(c.t, follower.createGroup(descriptor))
			follower.group().supportedTerm.Store(c.nodes[0].group().Status().Term)
		},
		"failed": func(c *testCluster, follower *testNode) {
			_ = follower.group().execute(c.t.Context(), func(*groupBatch) error {
				abortOnError(ErrClosed, "testing")
				return nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				leader, follower := c.nodes[0], c.nodes[1]
				c.createGroups(2, c.nodes...)
				c.waitForQuiescence(c.nodes...)
				defer leader.suspendReplica()()
				prepare(c, follower)
				if name == "catching up" || name == "may be discarded" {
					time.Sleep(200 * time.Millisecond)
				}
				leader.preferPeers(follower)
				c.requireUnconfirmed(startRead(leader.group()))
				require.True(t, leader.group().getMember(2).refusesConfirmations.Load())
			})
		})
	}
}

func TestReadWaitsForTheCommitIndexAtItsArrival(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.nodes[0]
		c.createGroups(1, c.nodes...)
		leader.applyDelay.Store(int64(100 * time.Millisecond))
		c.startProposal(leader.group(), 10)
		time.Sleep(10 * time.Millisecond)
		count, err := readCount(leader.group())
		require.NoError(t, err)
		require.EqualValues(t, 1, count)
	})
}

func TestReadsMoveToAnotherFollower(t *testing.T) {
	for name, breakFollower := range map[string]func(*testNode){
		"paused":  (*testNode).pause,
		"crashed": (*testNode).crash,
		"deleted": func(n *testNode) { _ = n.host.Load().DeleteReplica(testGroupID, 2) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				leader := c.nodes[0]
				c.createGroups(2, c.nodes...)
				c.waitForQuiescence(c.nodes...)
				leader.getPeer(c.nodes[2]).roundTripTime.Store(int64(time.Millisecond))
				breakFollower(c.nodes[1])
				require.Less(t, c.measureRead(leader.group()), minConfirmationTimeout+2*confirmationScanInterval)
				for range 100 {
					require.Less(t, c.measureRead(leader.group()), time.Millisecond)
				}
				require.LessOrEqual(t, leader.getStatistics().ReadIndexRounds, uint64(1))
				require.Zero(t, leader.group().queuedReadCount.Load())
			})
		})
	}
}

func TestReadsPreferTheNearerFollower(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		c.network.SetLinkDelay("node0", "node1", 10*time.Millisecond, 10*time.Millisecond)
		slowCount := 0
		for range 1000 {
			if c.measureRead(c.nodes[0].group()) > time.Millisecond {
				slowCount++
			}
		}
		require.LessOrEqual(t, slowCount, 1)
	})
}

// One write carries the requests of many groups, of which the follower refuses some.
func TestResponseConfirmsOnlyTheAcceptedRequests(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		const groupCount = 12
		leader, follower := c.nodes[0], c.nodes[1]
		c.createGroups(groupCount, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		c.network.Pause(follower.name)
		isRefused := func(groupID uint64) bool { return groupID%5 < 2 }
		results := map[uint64]<-chan error{}
		for id := uint64(1); id <= groupCount; id++ {
			if isRefused(id) {
				require.NoError(t, follower.host.Load().DeleteReplica(id, 2))
			}
		}
		for id := uint64(1); id <= groupCount; id++ {
			results[id] = startRead(leader.getGroup(id))
		}
		time.Sleep(time.Millisecond)
		c.network.Resume(follower.name)
		time.Sleep(time.Millisecond)
		for id, result := range results {
			require.Equal(t, !isRefused(id), len(result) == 1, "group %d", id)
		}
	})
}

func TestCloseFailsPendingReads(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		c.network.Isolate("node0")
		result := startRead(c.nodes[0].group())
		c.nodes[0].close()
		synctest.Wait()
		require.Len(t, result, 1)
		require.Error(t, <-result)
	})
}

func TestReadsShareARequestOnlyUntilItIsSent(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.nodes[0]
		c.createGroups(1, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		c.network.SetDelay(time.Millisecond, time.Millisecond)
		leader.preferPeers(c.nodes[1])
		p := leader.getPeer(c.nodes[1])
		p.isFlushDue.Store(true) // As during a cycle of the event loop.
		first, second := startRead(leader.group()), startRead(leader.group())
		p.writeFrame()
		time.Sleep(1500 * time.Microsecond)
		require.Equal(t, 2*time.Millisecond, c.measureRead(leader.group()))
		require.NoError(t, errors.Join(<-first, <-second))
		require.EqualValues(t, 2, leader.getStatistics().ReadConfirmations)
	})
}

func TestLowLatencyConfirmationResponseDoesNotWaitForTheEndOfACycle(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader, follower := c.nodes[0], c.nodes[1]
		c.createGroups(1, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		c.network.SetDelay(time.Millisecond, time.Millisecond)
		leader.preferPeers(follower)
		follower.getPeer(leader).isFlushDue.Store(true) // As during a cycle of the event loop.
		require.Equal(t, 2*time.Millisecond, c.measureRead(leader.group()))
	}, func(c *testCluster) {
		for _, n := range c.nodes {
			n.batching.PolicyWithoutLoop.IsLowLatency = true
		}
	})
}

func TestReadsLeaveAPausedFollowerAtOnce(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.nodes[0]
		c.createGroups(1, c.nodes...)
		leader.getPeer(c.nodes[1]).roundTripTime.Store(int64(300 * time.Microsecond))
		leader.getPeer(c.nodes[2]).roundTripTime.Store(int64(time.Millisecond))
		c.nodes[1].pause()
		var slowCount, longest atomic.Int64
		for range 1000 {
			start := time.Now()
			leader.group().ReadBarrier(func(err error) {
				assert.NoError(t, err)
				if duration := time.Since(start); duration > 2*time.Millisecond {
					slowCount.Add(1)
					longest.Store(max(longest.Load(), int64(duration)))
				}
			})
			time.Sleep(400 * time.Microsecond)
		}
		time.Sleep(time.Second)
		require.InDelta(t, 5, slowCount.Load(), 4)
		require.Less(t, time.Duration(longest.Load()), minConfirmationTimeout+2*confirmationScanInterval)
	})
}
