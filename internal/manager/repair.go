package manager

import (
	"maps"
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

const (
	// maxIncomingPerServer bounds the rate of repair: that many replicas catch up on a server at once.
	maxIncomingPerServer = 4
	maxRepairsPerPass    = 64
	// A move is cancelled if its target is out of memory or down for moveTargetTimeout, or after moveTimeout.
	moveTargetTimeout = 10 * time.Second
	moveTimeout       = 10 * time.Minute
	// maxFailureCount is the failure at which a replica is replaced. Its server has then tried to load it for a minute.
	maxFailureCount = multiraft.MaxFailureCount
	// sweepLength partitions are examined at every tick, for the needs that no event announces, such
	// as a new failure domain. A cycle over 60,000 partitions takes a minute.
	sweepLength = 100
)

// repairPriority orders the work: the lowest value has the least redundancy.
type repairPriority int

const (
	// priorityLastMajority is a partition that one more failure would stop.
	priorityLastMajority repairPriority = iota
	priorityDegraded
	// priorityDraining is a partition whose replicas are all live, but one is on a draining server.
	priorityDraining
	priorityCount
)

type repairQueue [priorityCount][]*partition

func (q *repairQueue) isEmpty() bool {
	return !slices.ContainsFunc(q[:], func(partitions []*partition) bool { return len(partitions) > 0 })
}

// recordConfiguration commits what the leader has reported about the members.
func (c *controller) recordConfiguration(p *partition) {
	reported, recorded := p.group.GetConfigurationVersion(), p.record.Group.ConfigurationVersion
	if reported > recorded || (reported == recorded && p.isDurable && len(p.record.Retired) > 0) {
		c.addCommand(&pb.ManagerCommand{Operation: &pb.ManagerCommand_UpdateConfiguration{
			UpdateConfiguration: &pb.ConfigurationUpdate{Group: p.group, IsDurable: p.isDurable}}})
	}
}

// checkMove cancels a move that cannot finish, so that another can be planned.
func (c *controller) checkMove(p *partition) {
	now, record, isStuck := c.clock.Now(), p.record, false
	if record.Incoming != nil {
		target := c.servers[record.Incoming.StoreId]
		isStuck = c.reviewReachability(p) || !target.isActive() || target.isDead || target.isDiskFull ||
			c.isBroken(p, record.Incoming) || target.memoryState == pb.MemoryState_MEMORY_STATE_EXHAUSTED ||
			(!target.isLive && now-target.livenessTime > moveTargetTimeout) ||
			now-p.stepTime > moveTimeout || (!p.hasLeader() && now-p.graceDeadline > moveTargetTimeout)
	} else if record.OutgoingReplicaId != 0 {
		// The outgoing replica is better than a remaining one that has failed meanwhile.
		liveCount, voterCount := c.countLiveVoters(p, record.OutgoingReplicaId)
		isStuck = c.hasAllReports && liveCount < voterCount && c.isReplicaLive(p, state.FindReplica(record.Group, record.OutgoingReplicaId))
	}
	if isStuck {
		c.addMoveCommand(p, &pb.ReplicaMove{})
	}
}

func (c *controller) addMoveCommand(p *partition, move *pb.ReplicaMove) {
	move.PartitionId, move.ExpectedConfigurationVersion = p.record.Id, p.record.Group.ConfigurationVersion
	c.addCommand(&pb.ManagerCommand{Operation: &pb.ManagerCommand_MoveReplica{MoveReplica: move}})
}

func (c *controller) listExcludedMoveTargets(p *partition) []uint64 {
	return slices.Concat(c.listTemporaryMoveTargets(p), c.listUnreachableTargets(p))
}

func (c *controller) startMove(p *partition, move *pb.ReplicaMove, plan *reservations) {
	if slices.Contains(c.listExcludedMoveTargets(p), move.IncomingStoreId) {
		return
	}
	plan.reserveMove(p, move)
	c.addMoveCommand(p, move)
}

func (c *controller) sweepPartitions() {
	if len(c.sweep) == 0 {
		c.sweep = slices.Collect(maps.Values(c.partitions))
	}
	count := min(len(c.sweep), sweepLength)
	for _, p := range c.sweep[:count] {
		if p.record != nil {
			c.changedPartitions[p.record.Id] = p
		}
	}
	c.sweep = c.sweep[count:]
}

// canMove reports whether a new move may start: the group works and its configuration is settled.
func (p *partition) canMove() bool {
	return p.record != nil && !p.isCreating() && p.isServing() && !p.isMoving() &&
		p.group.ConfigurationVersion == p.record.Group.ConfigurationVersion
}

// isMissing reports whether a live server lacks the replica of a voter and cannot create it. That
// happens only after the managers have been rebuilt.
func (c *controller) isMissing(p *partition, member *pb.GroupMember) bool {
	s := c.servers[member.StoreId]
	return s.isLive && s.isReported && s.hosted[p.record.Id] != member.ReplicaId && !p.canCreateReplica(member) &&
		c.clock.Now()-p.stepTime >= graceDuration
}

// isBroken reports whether a live server has failed to load the member's replica so often that it never may.
func (c *controller) isBroken(p *partition, member *pb.GroupMember) bool {
	s := c.servers[member.StoreId]
	return s.isLive && s.hosted[p.record.Id] == member.ReplicaId && s.failureCounts[p.record.Id] >= maxFailureCount
}

// cannotCatchUp reports whether member has lagged for the repair delay on a server that refuses snapshots. Lag alone
// is no reason, since a replacement would need the same snapshot.
func (c *controller) cannotCatchUp(p *partition, member *pb.GroupMember) bool {
	s := c.servers[member.StoreId]
	return (s.isDiskFull || s.lacksSnapshotMemory) && slices.Contains(p.laggingReplicaIDs, member.ReplicaId) &&
		c.clock.Now()-p.lagStartTime >= c.config.RepairDelay
}

// findUnfitVoters returns the voters that have to leave, those without a live replica first, and the
// stores of the others. A server that is down for less than the repair delay is fit.
func (c *controller) findUnfitVoters(p *partition) (unfit []*pb.GroupMember, fit []uint64) {
	for _, member := range p.record.Group.Members {
		switch s := c.servers[member.StoreId]; {
		case s.isActive() && !s.isDead && !c.isMissing(p, member) && !c.isBroken(p, member) && !c.cannotCatchUp(p, member):
			fit = append(fit, member.StoreId)
		case c.isReplicaLive(p, member):
			unfit = append(unfit, member)
		default:
			unfit = slices.Insert(unfit, 0, member)
		}
	}
	return unfit, fit
}

// getVoterBounds returns the range of voter counts that needs no change. Only a root partition ever
// shrinks, from five to three.
func (c *controller) getVoterBounds(p *partition) (minimum, maximum int) {
	minimum = c.placement.GetReplicationFactor(p.record.IsRoot)
	return minimum, max(minimum, state.ReplicaCount)
}

func (c *controller) queueRepair(p *partition) {
	if p.isQueued || !p.canMove() {
		return
	}
	unfit, fit := c.findUnfitVoters(p)
	liveCount, voterCount := c.countLiveVoters(p, 0)
	if minimum, maximum := c.getVoterBounds(p); len(unfit) == 0 && len(fit) >= minimum && len(fit) <= maximum {
		if liveCount < voterCount {
			return
		}
		if _, isBetter := c.placement.ImproveDiversity(fit); !isBetter {
			return
		}
	}
	priority := priorityDraining
	if liveCount == voterCount/2+1 {
		priority = priorityLastMajority
	} else if liveCount < voterCount {
		priority = priorityDegraded
	}
	p.isQueued, c.repairs[priority] = true, append(c.repairs[priority], p)
}

// startRepairs plans moves from the front of the queue. A partition whose best target is busy goes
// to the back of its priority. One without any target leaves the queue until the sweep finds it.
func (c *controller) startRepairs(plan *reservations) {
	budget := maxRepairsPerPass
	for priority := range c.repairs {
		for range len(c.repairs[priority]) {
			if budget--; budget < 0 {
				return
			}
			p := c.repairs[priority][0]
			c.repairs[priority], p.isQueued = c.repairs[priority][1:], false
			move := c.planRepair(p)
			if move == nil {
				continue
			}
			// Fully replicated partitions leave half of a server's slots to under-replicated ones.
			limit := maxIncomingPerServer
			if repairPriority(priority) == priorityDraining {
				limit /= 2
			}
			if target := c.servers[move.IncomingStoreId]; target != nil && target.incomingCount >= limit {
				c.repairs[priority], p.isQueued = append(c.repairs[priority], p), true
			} else {
				c.startMove(p, move, plan)
			}
		}
	}
}

// planRepair returns the next move that the partition needs, or nil if none is needed or possible.
func (c *controller) planRepair(p *partition) *pb.ReplicaMove {
	if !p.canMove() {
		return nil
	}
	group := p.record.Group
	unfit, fit := c.findUnfitVoters(p)
	minimum, maximum := c.getVoterBounds(p)
	isMember := func(storeID uint64) bool { return state.FindStore(group, storeID) != nil }
	liveCount, voterCount := c.countLiveVoters(p, 0)
	switch {
	case len(unfit) > 0 && len(fit) >= maximum:
		return c.planRemoval(p, unfit[0])
	case len(unfit) > 0 && c.isMissing(p, unfit[0]):
		// Its server can take a new replica only after this one has left the configuration.
		return c.planRemoval(p, unfit[0])
	case len(unfit) > 0 || len(fit) < minimum:
		excludedIDs := c.listExcludedMoveTargets(p)
		isExcluded := func(storeID uint64) bool { return isMember(storeID) || slices.Contains(excludedIDs, storeID) }
		move := &pb.ReplicaMove{IncomingStoreId: c.placement.ChooseAddition(fit, isExcluded)}
		if move.IncomingStoreId == 0 {
			if len(unfit) > 0 && c.isBroken(p, unfit[0]) {
				return c.planRemoval(p, unfit[0]) // Its own server then takes the new replica.
			}
			return nil
		}
		// A group with too few voters keeps a live replica until it is whole, since there may be no further target.
		if len(unfit) > 0 && (voterCount >= minimum || !c.isReplicaLive(p, unfit[0])) {
			move.OutgoingReplicaId = unfit[0].ReplicaId
		}
		return move
	case len(fit) > maximum:
		return c.planRemoval(p, state.FindStore(group, c.placement.ChooseRemoval(fit)))
	case liveCount == voterCount:
		if move, isBetter := c.placement.ImproveDiversity(fit); isBetter {
			return &pb.ReplicaMove{IncomingStoreId: move.To, OutgoingReplicaId: state.FindStore(group, move.From).ReplicaId}
		}
	}
	return nil
}

// planRemoval removes a live replica only while all remaining ones are live.
func (c *controller) planRemoval(p *partition, member *pb.GroupMember) *pb.ReplicaMove {
	if liveCount, voterCount := p.countVoters(member.ReplicaId, c.canReplicaCommit); liveCount < voterCount && c.isReplicaLive(p, member) {
		return nil
	}
	return &pb.ReplicaMove{OutgoingReplicaId: member.ReplicaId}
}
