package multiraft

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// counterChecker verifies that a replicated counter is linearizable: no operation returns less than
// one that finished before it began, and no two increments return the same value.
type counterChecker struct {
	t     *testing.T
	mutex sync.Mutex
	// highest is the highest value that a finished operation returned.
	highest    uint64
	increments map[uint64]bool
	// unknownCount counts the increments that may or may not have applied.
	unknownCount, readCount int
}

func (k *counterChecker) getHighest() uint64 {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.highest
}

func (k *counterChecker) record(isIncrement bool, lowerBound, value uint64, err error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	switch {
	case isIncrement && errors.Is(err, ErrLeadershipLost):
		k.unknownCount++
		return
	case err != nil:
		return
	case isIncrement && (value <= lowerBound || k.increments[value]), value < lowerBound:
		k.t.Errorf("operation (increment: %t) returned %d after %d was acknowledged", isIncrement, value, lowerBound)
	case isIncrement:
		k.increments[value] = true
	default:
		k.readCount++
	}
	k.highest = max(k.highest, value)
}

// runClient sends requests to one node, whatever its role, until isDone.
func (c *testCluster) runClient(n *testNode, groupID uint64, checker *counterChecker, random *rand.Rand, isDone *atomic.Bool) {
	for !isDone.Load() {
		time.Sleep(time.Duration(random.IntN(40_000)) * time.Microsecond)
		if random.IntN(100) == 0 {
			time.Sleep(time.Second) // Lets groups quiesce.
		}
		g := n.getGroup(groupID)
		if g == nil {
			continue
		}
		lowerBound := checker.getHighest()
		if random.IntN(3) == 0 {
			value, err := c.increment(g)
			checker.record(true, lowerBound, value, err)
		} else {
			value, err := readCount(g)
			checker.record(false, lowerBound, value, err)
		}
	}
}

// runReader sends reads to one node until isDone, and waits for none. It thus keeps reading from a node that is stuck.
func (c *testCluster) runReader(n *testNode, groupID uint64, checker *counterChecker, isDone *atomic.Bool) {
	for ; !isDone.Load(); time.Sleep(20 * time.Millisecond) {
		if g := n.getGroup(groupID); g != nil {
			lowerBound := checker.getHighest()
			g.ReadBarrier(func(err error) { checker.record(false, lowerBound, getState(g).Count, err) })
		}
	}
}

// stopLeaderClock keeps a leader's replica from running while its connections work, and stops its clock once the
// followers have had the time to replace it.
func (c *testCluster) stopLeaderClock(*rand.Rand) (undo func()) {
	leader := c.waitForLeader(c.nodes...)
	resume := leader.suspendReplica()
	time.Sleep(leaderTimeoutTicks * tickInterval)
	leader.stopClock()
	return func() {
		leader.resume()
		resume()
	}
}

// injectFault starts a random fault, and returns the function that ends it.
func (c *testCluster) injectFault(random *rand.Rand) (undo func()) {
	index := random.IntN(len(c.nodes))
	n, other := c.nodes[index], c.nodes[(index+1+random.IntN(len(c.nodes)-1))%len(c.nodes)]
	switch random.IntN(9) {
	case 0:
		n.crash()
		return n.start
	case 1:
		n.crash()
		other.crash()
		return func() { n.start(); other.start() }
	case 2:
		n.pause()
		return n.resume
	case 3:
		c.network.Isolate(n.name)
	case 4:
		c.network.CutOneWay(n.name, other.name)
	case 5:
		for _, other := range c.nodes {
			c.network.ResetConnections(n.name, other.name)
		}
		c.network.Isolate(n.name)
	case 6:
		n.disk.SetStalled(true)
		return func() { n.disk.SetStalled(false) }
	case 7:
		c.network.Stall(n.name, other.name, time.Duration(random.IntN(600))*time.Millisecond)
	case 8:
		n.applyDelay.Store(int64(30 * time.Millisecond))
		return func() { n.applyDelay.Store(0) }
	}
	return c.network.HealAll
}

// rollBackDisk restarts one of the first three nodes without its last writes, beside one that never had them. undo starts the third.
func (c *testCluster) rollBackDisk(random *rand.Rand) (undo func()) {
	order := random.Perm(3)
	restored, lagging, witness := c.nodes[order[0]], c.nodes[order[1]], c.nodes[order[2]]
	for _, n := range c.nodes {
		c.waitUntil("the store has caught up", func() bool { return !n.store.NeedsCatchUp() })
	}
	lagging.crash()
	backup := restored.disk.Clone()
	time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
	witness.crash()
	restored.rebootWithUnwitnessedDisk(backup)
	lagging.start()
	return witness.start
}

// runRebalancer keeps transferring leaderships and moving replicas, until isDone.
func (c *testCluster) runRebalancer(groupID uint64, storeIDs []uint64, usesJointConfigurations bool, random *rand.Rand, isDone *atomic.Bool) {
	ctx := c.t.Context()
	for replicaID := uint64(100); !isDone.Load(); replicaID++ {
		time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
		g := c.nodes[random.IntN(len(c.nodes))].getGroup(groupID)
		if g == nil || !g.Status().IsServing {
			continue
		}
		descriptor, index := g.Status().Descriptor, random.IntN(len(c.nodes))
		m, version := descriptor.Members[len(descriptor.Members)-1], descriptor.ConfigurationVersion
		switch {
		case m.IsLearner:
			for i, n := range c.nodes {
				if host := n.host.Load(); host != nil && storeIDs[i] == m.StoreId {
					_ = host.JoinGroup(descriptor)
				}
			}
			change := MemberChange{Type: PromoteLearner, Member: m}
			if usesJointConfigurations {
				change.OutgoingReplicaID = descriptor.Members[0].ReplicaId
			}
			_ = g.ChangeMembers(ctx, version, change)
		case len(descriptor.Members) > 3:
			_ = g.ChangeMembers(ctx, version, MemberChange{Type: RemoveMember, Member: descriptor.Members[0]})
		case findMemberByStore(descriptor, storeIDs[index]) != nil:
			_ = g.TransferLeadership(ctx, findMemberByStore(descriptor, storeIDs[index]).ReplicaId, nil)
		case g.GetProgress().IsConfigurationDurable():
			learner := (&testNode{storeID: storeIDs[index], address: c.nodes[index].name + ":7000"}).describe(replicaID)
			_ = g.ChangeMembers(ctx, version, MemberChange{Type: AddLearner, Member: learner})
		}
	}
}

func TestCountersStayLinearizableUnderRandomFaults(t *testing.T) {
	const groupCount = 3
	// From firstCatchUpSeed, every crash needs a catch-up. From firstRollbackSeed, disks are rolled back too, and no replica
	// moves, since that would need the managers' record. From firstStoppedClockSeed, leaders get stuck instead.
	const firstCatchUpSeed, firstRollbackSeed, firstStoppedClockSeed = 20, 24, 32
	const seedCount = 36 // Every second seed runs again with batching.
	for run := range uint64(seedCount * 3 / 2) {
		seed, options := run, []func(*testCluster){checkpointOften}
		if run >= seedCount {
			seed, options = 2*(run-seedCount)+1, append(options, useBatching)
		}
		if seed%4 == 3 {
			options = append(options, useVersion2)
		}
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			runCluster(t, 4, func(t *testing.T, c *testCluster) {
				c.createGroups(groupCount, c.nodes[:3]...)
				random := rand.New(rand.NewPCG(seed, 0))
				var storeIDs []uint64
				for _, n := range c.nodes {
					storeIDs, n.mayHaveOldDisk = append(storeIDs, n.storeID), seed >= firstCatchUpSeed
				}
				var isDone atomic.Bool
				var clients sync.WaitGroup
				checkers := map[uint64]*counterChecker{}
				for groupID := uint64(1); groupID <= groupCount; groupID++ {
					checker := &counterChecker{t: t, increments: map[uint64]bool{}}
					checkers[groupID] = checker
					for _, n := range c.nodes {
						clientRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
						clients.Go(func() { c.runClient(n, groupID, checker, clientRandom, &isDone) })
						if seed >= firstStoppedClockSeed {
							clients.Go(func() { c.runReader(n, groupID, checker, &isDone) })
						}
					}
					if groupID > 1 && seed < firstRollbackSeed {
						clients.Go(func() { c.runRebalancer(groupID, storeIDs, seed >= 12, rand.New(rand.NewPCG(seed, groupID)), &isDone) })
					}
				}
				for round := range 30 {
					injectFault := c.injectFault
					if seed >= firstStoppedClockSeed && round%5 == 4 {
						injectFault = c.stopLeaderClock
					} else if seed >= firstRollbackSeed && round%5 == 4 {
						injectFault = c.rollBackDisk
					}
					undo := injectFault(random)
					time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
					undo()
					time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
				}
				isDone.Store(true)
				clients.Wait()
				time.Sleep(5 * time.Second)
				for groupID, checker := range checkers {
					count, err := readCount(c.waitForLeaderOf(groupID, c.nodes...).getGroup(groupID))
					require.NoError(t, err)
					require.GreaterOrEqual(t, count, checker.highest)
					require.LessOrEqual(t, int(count), len(checker.increments)+checker.unknownCount, "a refused command was applied")
					require.Greater(t, min(len(checker.increments), checker.readCount), 50)
				}
			}, options...)
		})
	}
}
