package multiraft

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The limits are in virtual time, so they do not depend on the machine.
func TestFailoverTime(t *testing.T) {
	const groupCount = 20
	for _, test := range []struct {
		name  string
		limit time.Duration
		fail  func(c *testCluster)
	}{
		{"kill", 500 * time.Millisecond, func(c *testCluster) { c.nodes[0].crash() }},
		{"kill and restart", 500 * time.Millisecond, func(c *testCluster) { c.nodes[0].crash(); c.nodes[0].start() }},
		{"pause", time.Second, func(c *testCluster) { c.nodes[0].pause() }},
		{"isolation", time.Second, func(c *testCluster) { c.network.Isolate("node0") }},
		{"cannot send", 1500 * time.Millisecond, func(c *testCluster) {
			c.network.CutOneWay("node0", "node1")
			c.network.CutOneWay("node0", "node2")
		}},
		{"cannot receive", 1500 * time.Millisecond, func(c *testCluster) {
			c.network.CutOneWay("node1", "node0")
			c.network.CutOneWay("node2", "node0")
		}},
		{"stalled disk", 1500 * time.Millisecond, func(c *testCluster) {
			c.nodes[0].disk.SetStalled(true)
			for _, g := range c.nodes[0].host.Load().Groups() {
				c.startProposal(g, 10)
			}
		}},
	} {
		for phase := time.Duration(0); phase < tickInterval; phase += 33 * time.Millisecond {
			t.Run(fmt.Sprintf("%s after %v", test.name, phase), func(t *testing.T) {
				runCluster(t, 3, func(t *testing.T, c *testCluster) {
					c.createGroups(groupCount, c.nodes...)
					c.waitForQuiescence(c.nodes...)
					time.Sleep(time.Second + phase)
					terms := map[uint64]uint64{}
					for _, g := range c.nodes[0].host.Load().Groups() {
						terms[g.ID()] = g.Status().Term
					}
					start := time.Now()
					test.fail(c)
					for id, term := range terms {
						c.waitUntil("a new leader serves", func() bool {
							for _, n := range c.nodes {
								if g := n.getGroup(id); g != nil && g.Status().IsServing && g.Status().Term > term {
									return true
								}
							}
							return false
						})
					}
					t.Log(time.Since(start))
					require.LessOrEqual(t, time.Since(start), test.limit)
				})
			})
		}
	}
}

func TestFollowerWithLongerLogCampaignsAtOnce(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		c.network.ResetConnections("node0", "node1")
		c.network.Cut("node0", "node1")
		c.mustIncrement(c.nodes[0], 3)
		c.nodes[0].crash()
		c.waitUntil("the first voter campaigns", func() bool { return c.nodes[1].getStatistics().Campaigns > 0 })
		start := time.Now()
		require.Same(t, c.nodes[2], c.waitForLeader(c.nodes...))
		require.Less(t, time.Since(start), campaignStagger)
	})
}

func TestStarvedProcessLetsItsReadersRunBeforeItJudgesPeers(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		n := c.nodes[1]
		n.pause()
		time.Sleep(5 * time.Second)
		n.clock.pausedAt.Store(0)
		time.Sleep(2 * tickInterval)
		require.False(t, n.host.Load().IsPeerDown(c.nodes[0].storeID))
		time.Sleep(starvationThreshold + tickInterval)
		require.True(t, n.host.Load().IsPeerDown(c.nodes[0].storeID))
	})
}

func TestDisturbancesThatCauseNoElection(t *testing.T) {
	pauseNodes := func(duration time.Duration, nodes ...*testNode) {
		for _, n := range nodes {
			n.pause()
		}
		time.Sleep(duration)
		for _, n := range nodes {
			n.resume()
		}
	}
	for name, disturb := range map[string]func(c *testCluster){
		"leader starves briefly": func(c *testCluster) { pauseNodes(500*time.Millisecond, c.nodes[0]) },
		"follower pauses":        func(c *testCluster) { pauseNodes(5*time.Second, c.nodes[1]) },
		"all nodes starve":       func(c *testCluster) { pauseNodes(5*time.Second, c.nodes...) },
		"follower restarts":      func(c *testCluster) { c.nodes[1].crash(); c.nodes[1].start() },
		"one link fails":         func(c *testCluster) { c.network.Cut("node0", "node1") },
		"one direction fails":    func(c *testCluster) { c.network.CutOneWay("node0", "node1") },
		"all disks are slow": func(c *testCluster) {
			for _, n := range c.nodes {
				n.disk.SetSyncLatency(2 * time.Second)
			}
		},
		"all applies are slow": func(c *testCluster) {
			for _, n := range c.nodes {
				n.applyDelay.Store(int64(time.Second))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				c.createGroups(1, c.nodes...)
				term := c.nodes[0].group().Status().Term
				c.startProposal(c.nodes[0].group(), 10)
				disturb(c)
				for range 10 {
					time.Sleep(time.Second)
					c.mustIncrement(c.nodes[0], 1)
				}
				for _, n := range c.nodes {
					require.Equal(t, term, n.group().Status().Term)
				}
			})
		})
	}
}

// Scenario: the new leader has a backlog of committed entries when it wins.
func TestNewLeaderAppliesItsBacklogBeforeItServes(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		c.nodes[1].applyDelay.Store(int64(20 * time.Millisecond))
		c.nodes[2].applyDelay.Store(int64(20 * time.Millisecond))
		c.nodes[0].disk.SetSyncLatency(0)
		c.mustIncrement(c.nodes[0], 40)
		c.nodes[0].crash()
		var leader *testNode
		c.waitUntil("a replica leads", func() bool {
			for _, n := range c.nodes[1:] {
				if n.group().Status().IsLeader {
					leader = n
				}
			}
			return leader != nil
		})
		count, err := readCount(leader.group())
		require.NoError(t, err)
		require.EqualValues(t, 40, count)
		require.EqualValues(t, 45, c.mustIncrement(leader, 5))
		for _, n := range c.nodes {
			n.crash()
		}
		for _, n := range c.nodes {
			n.start()
		}
		c.waitForCount(45, c.nodes...)
	})
}

func TestGroupStartsWithoutItsFirstMember(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		descriptor := describeGroup(testGroupID, c.nodes...)
		c.nodes[0].crash()
		for _, n := range c.nodes[1:] {
			require.NoError(t, n.createGroup(descriptor))
		}
		start := time.Now()
		c.mustIncrement(c.waitForLeader(c.nodes...), 1)
		require.Less(t, time.Since(start), 300*time.Millisecond)
		c.nodes[0].start()
		require.NoError(t, c.nodes[0].createGroup(descriptor))
		c.waitForCount(1, c.nodes...)
	})
}

func TestIdleGroupsSendNothing(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(500, c.nodes...)
		requireSilence := func(nodes ...*testNode) {
			c.waitForQuiescence(nodes...)
			before := countMessages(nodes...)
			time.Sleep(10 * time.Second)
			require.Equal(t, before, countMessages(nodes...))
			c.measureRead(c.nodes[0].group())
		}
		requireSilence(c.nodes...)
		c.nodes[2].crash()
		time.Sleep(time.Second)
		c.mustIncrement(c.nodes[0], 3)
		requireSilence(c.nodes[:2]...)
		c.nodes[2].start()
		c.waitForCount(3, c.nodes...) // The leader wakes when the member returns.
		time.Sleep(time.Second)
		requireSilence(c.nodes...)
		require.EqualValues(t, 500, countElections(c.nodes...))
	})
}

func TestVoteRequestWakesQuiescentFollower(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		// The leader steps down, and its notification is lost. Its store stays live.
		g := c.nodes[0].group()
		require.NoError(t, g.execute(t.Context(), func(b *groupBatch) error {
			members := g.members
			g.members = nil
			g.stepDown()
			g.advance(b)
			g.members = members
			return nil
		}))
		require.False(t, g.Status().IsLeader)
		start := time.Now()
		c.mustIncrement(c.waitForLeader(c.nodes...), 1)
		require.Less(t, time.Since(start), time.Second)
	})
}

func TestFollowersReplaceLeaderWhoseReplicaIsGone(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(2, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		// The replica vanishes without a message, while its store stays live.
		host := c.nodes[0].host.Load()
		g := host.GetGroup(testGroupID)
		host.groupsMutex.Lock()
		delete(host.groups, testGroupID)
		host.groupsMutex.Unlock()
		defer g.close()
		c.nodes[1].group().Wake()
		leader := c.waitForLeader(c.nodes[1:]...)
		c.mustIncrement(leader, 1)
		require.Error(t, <-startRead(g))
		_, err := readCount(host.GetGroup(2))
		require.NoError(t, err)
	})
}

// The followers notice a silent leader at their own ticks, which can cancel the stagger between their campaigns.
func TestSimultaneousCampaignsDoNotSplitTheVote(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		c.network.SetDelay(5*time.Millisecond, 5*time.Millisecond)
		c.waitForQuiescence(c.nodes...)
		term := c.nodes[0].group().Status().Term
		c.network.Isolate("node0")
		for _, n := range c.nodes[1:] {
			require.NoError(t, n.group().acquire(t.Context()))
		}
		time.Sleep(2 * time.Second)
		for _, n := range c.nodes[1:] {
			g := n.group()
			_ = g.raw.ForgetLeader()
			g.advance(&groupBatch{})
			g.election.campaignAt = 0
			g.host.submit(g)
		}
		start := time.Now()
		leader := c.waitForLeader(c.nodes[1:]...)
		require.Equal(t, term+1, leader.group().Status().Term)
		require.Less(t, time.Since(start), campaignStagger)
	})
}

// The second voter starts its campaign before the request of the first can arrive.
func TestSlowLinkBetweenFollowersDoesNotSplitTheVote(t *testing.T) {
	const linkDelay = 2 * campaignStagger
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		c.network.SetLinkDelay("node1", "node2", linkDelay, linkDelay)
		c.network.SetLinkDelay("node2", "node1", linkDelay, linkDelay)
		time.Sleep(time.Second)
		term := c.nodes[0].group().Status().Term
		c.network.Isolate("node0")
		require.Equal(t, term+1, c.waitForLeader(c.nodes[1:]...).group().Status().Term)
	})
}

// The leader is lost while the last slowCount voters need syncLatency for each sync. An election takes two syncs in a row,
// and its first entry a third.
func TestElectionEndsWhileSyncsAreSlow(t *testing.T) {
	for _, counts := range [][2]int{{3, 1}, {3, 3}, {5, 2}, {5, 5}} {
		for _, syncLatency := range []time.Duration{200 * time.Millisecond, 600 * time.Millisecond, 2 * time.Second, 6 * time.Second} {
			voterCount, slowCount := counts[0], counts[1]
			t.Run(fmt.Sprintf("%d of %d voters need %v", slowCount, voterCount, syncLatency), func(t *testing.T) {
				runCluster(t, voterCount, func(t *testing.T, c *testCluster) {
					c.createGroups(1, c.nodes...)
					c.waitForQuiescence(c.nodes...)
					for _, n := range c.nodes[voterCount-slowCount:] {
						n.disk.SetSyncLatency(syncLatency)
					}
					c.nodes[0].crash()
					isServing := func(n *testNode) bool { return n.group().Status().IsServing }
					start := time.Now()
					for ; !slices.ContainsFunc(c.nodes[1:], isServing); time.Sleep(tickInterval) {
						require.Less(t, time.Since(start), 2*time.Second+20*syncLatency, "no leader serves")
					}
					t.Logf("a leader serves after %.1f syncs", time.Since(start).Seconds()/syncLatency.Seconds())
				})
			})
		}
	}
}

// Each store has had a sync of 3 s, so it knows how long a vote takes.
func TestElectionAfterSlowSyncsTakesOneTerm(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		for _, n := range c.nodes {
			n.disk.SetSyncLatency(3 * time.Second)
		}
		c.mustIncrement(c.nodes[0], 1)
		time.Sleep(4 * time.Second)
		term := c.nodes[0].group().Status().Term
		c.nodes[0].crash()
		time.Sleep(15 * time.Second)
		require.Equal(t, term+1, c.waitForLeader(c.nodes[1:]...).group().Status().Term)
	})
}
