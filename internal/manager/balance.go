package manager

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/manager/placement"
	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// settleDuration is how long a server must be up before it takes part in balancing.
	settleDuration = 5 * time.Second
	// maxCandidates bounds the partitions of one server that a plan compares.
	maxCandidates   = 128
	transferTimeout = 5 * time.Second
	// transferCooldown keeps a partition with its new leader, whose report of the load needs time.
	transferCooldown = 30 * time.Second
	// The open partitions of a file system keep distinct leaders if there are this many servers for each.
	minServersPerDistinctLeader = 4
	// loadSmoothing is the weight of the latest second in the average load of a server.
	loadSmoothing = 0.1
	// A server that has just settled accepts transfers up to slowStartLoad, in requests per second. That limit
	// doubles in every slowStartInterval, and ends after slowStartDuration.
	slowStartLoad     = 200
	slowStartInterval = 3 * time.Second
	slowStartDuration = 45 * time.Second
)

func (c *controller) isSettled(s *server) bool {
	return s.isLive && s.isReported && s.isActive() && c.clock.Now()-s.getReturnTime() >= settleDuration
}

// getLoadLimit returns the load up to which a settled server accepts transfers. No client is connected to a server
// that has returned, and with its whole share at once all would wait for each other's TLS handshakes.
// See journal/returning-servers.md.
func (c *controller) getLoadLimit(storeID uint64) float64 {
	s := c.servers[storeID]
	elapsed := c.clock.Now() - s.getReturnTime() - settleDuration
	// A server that reported at the start of this term has not been away, as far as this leader knows.
	if elapsed >= slowStartDuration || s.getReturnTime()-c.startTime < serverTimeout {
		return math.Inf(1)
	}
	return slowStartLoad * math.Exp2(elapsed.Seconds()/slowStartInterval.Seconds())
}

// isStable reports whether the partition has neither a fault nor a change in progress.
func (c *controller) isStable(p *partition) bool {
	if !p.canMove() || p.isQueued || p.transferTarget != 0 {
		return false
	}
	liveCount, voterCount := p.countVoters(0, c.canReplicaCommit)
	return liveCount == voterCount
}

// listCandidates returns the stable partitions of a server that accept allows.
func (c *controller) listCandidates(storeID uint64, accept func(*partition) bool) iter.Seq[placement.Candidate] {
	return func(yield func(placement.Candidate) bool) {
		count := 0
		// After a burst, the server's average load exceeds that of its partitions. The excess is theirs too, and
		// would move with them.
		loadScale := max(1, c.servers[storeID].averageLoad/max(1, float64(c.servers[storeID].load)))
		for id := range c.servers[storeID].Partitions {
			p := c.partitions[id]
			if !accept(p) || !c.isStable(p) || c.hasUnavailableRoot(p.fileSystem) || c.needsSlowDisk(p) {
				continue
			}
			if count++; count > maxCandidates || !yield(placement.Candidate{PartitionID: id, Servers: p.countedSet, Load: loadScale * float64(p.load),
				Size: float64(p.report.SizeBytes)}) {
				return
			}
		}
	}
}

// hasUnavailableRoot reports whether absolute paths depend on the copies of edges that the current leaders have.
func (c *controller) hasUnavailableRoot(f *fileSystem) bool {
	root := c.partitions[f.Route.Lookup(1).GetPartitionId()]
	return root != nil && c.isUnavailable(root)
}

// isIdle reports whether a server may take part in a move that repairs nothing.
func (c *controller) isIdle(storeID uint64) bool {
	return c.isSettled(c.servers[storeID]) && c.servers[storeID].incomingCount < maxIncomingPerServer/2
}

// balanceReplicas evens out the bytes, and then the counts. It runs at every tick while it finds moves, and otherwise once per review.
func (c *controller) balanceReplicas(plan *reservations) {
	if c.moveCount == 0 && c.reviewTime != c.tickTime && !c.isBalancing {
		return
	}
	memory := c.newMemoryPlan(plan)
	moves := c.placement.PlanSizeMoves(memory, c.isIdle, c.listLargest(plan))
	if len(moves) == 0 {
		moves = c.placement.PlanReplicaMoves(memory, c.isIdle, func(id uint64) iter.Seq[placement.Candidate] {
			return c.listCandidates(id, func(p *partition) bool { return !plan.moved[p.record.Id] })
		})
	}
	c.isBalancing = len(moves) > 0
	c.startMoves(moves, plan)
}

func (c *controller) startMoves(moves []placement.Move, plan *reservations) {
	for _, move := range moves {
		p := c.partitions[move.PartitionID]
		c.startMove(p, &pb.ReplicaMove{IncomingStoreId: move.To, OutgoingReplicaId: state.FindStore(p.record.Group, move.From).ReplicaId}, plan)
	}
}

// balanceLeaders runs once per review. It uses average loads, so a short burst moves nothing.
func (c *controller) balanceLeaders() {
	now, loads := c.clock.Now(), map[uint64]float64{}
	for id, s := range c.servers {
		s.averageLoad += loadSmoothing * (float64(s.load) - s.averageLoad)
		if c.isSettled(s) {
			loads[id] = s.averageLoad
		} else {
			s.averageLoad = float64(s.load) // What it served before a failure would delay its slow start.
		}
	}
	if c.config.DisableBalancing {
		return
	}
	moves := c.placement.PlanLeaderTransfers(loads, c.getLoadLimit, func(id uint64) iter.Seq[placement.Candidate] {
		return c.keepOpenLeadersDistinct(c.listCandidates(id, func(p *partition) bool {
			return p.leader == c.servers[id] && (p.transferDeadline == 0 || now > p.transferDeadline+transferCooldown)
		}))
	})
	for _, move := range moves {
		p := c.partitions[move.PartitionID]
		if !c.wouldShareOpenLeader(p, move.To) { // after an earlier transfer of this plan
			c.startTransfer(p, c.servers[move.To])
		}
	}
}

// startTransfer makes the leader of p pass its leadership to the voter on target.
func (c *controller) startTransfer(p *partition, target *server) {
	p.transferTarget, p.transferDeadline = state.FindStore(p.record.Group, target.getID()).ReplicaId, c.clock.Now()+transferTimeout
	// The averages take the load along, or else the source would keep shedding until they catch up.
	source := p.leader
	shifted := min(float64(p.load), source.averageLoad)
	source.averageLoad, target.averageLoad = source.averageLoad-shifted, target.averageLoad+shifted
	c.countLeader(p)
	c.changedPartitions[p.record.Id] = p
}

// wouldShareOpenLeader reports whether p is one of few open partitions of its file system, and the store leads one
// of them. With two, it would get twice the others' share of a burst. See journal/root-hot-spot.md.
func (c *controller) wouldShareOpenLeader(p *partition, storeID uint64) bool {
	open := p.fileSystem.open
	if open[p.record.Id] == nil || len(open)*minServersPerDistinctLeader > c.liveServerCount {
		return false
	}
	for _, other := range open {
		if other.countedLeader == storeID {
			return true
		}
	}
	return false
}

// keepOpenLeadersDistinct removes from each candidate the servers for which wouldShareOpenLeader is true.
func (c *controller) keepOpenLeadersDistinct(candidates iter.Seq[placement.Candidate]) iter.Seq[placement.Candidate] {
	return func(yield func(placement.Candidate) bool) {
		for candidate := range candidates {
			p := c.partitions[candidate.PartitionID]
			candidate.Servers = slices.DeleteFunc(slices.Clone(candidate.Servers), func(id uint64) bool { return c.wouldShareOpenLeader(p, id) })
			if !yield(candidate) {
				return
			}
		}
	}
}

func (c *controller) checkTransfer(p *partition) {
	if p.transferTarget != 0 && c.clock.Now() >= p.transferDeadline {
		p.transferTarget = 0
		c.countLeader(p)
	}
}
