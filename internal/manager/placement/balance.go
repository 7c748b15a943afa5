package placement

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
)

const (
	// These bound the work of one plan.
	maxBalanceTargets = 32
	maxBalanceSources = 16
	maxLeaderSources  = 64

	// A server sheds leaders if its load is above both hotLoadRatio times the mean and minimumHotLoad.
	hotLoadRatio   = 1.5
	minimumHotLoad = 1000
	// A partition with less than this share of the mean load is not worth the redirection of its clients.
	minimumTransferredShare = 0.02
)

// Candidate is a partition that may be moved.
type Candidate struct {
	PartitionID uint64
	Servers     []uint64
	// Load is in requests per second, and Size in bytes.
	Load, Size float64
}

// listAvailable returns the available servers that accept allows, in increasing order of count.
func (c *Cluster) listAvailable(accept func(id uint64) bool, count func(*member) float64) []*member {
	servers := slices.DeleteFunc(slices.Clone(c.ordered), func(m *member) bool { return !m.isAvailable() || !accept(m.ID) })
	slices.SortStableFunc(servers, func(a, b *member) int { return cmp.Compare(count(a), count(b)) })
	return servers
}

// PlanReplicaMoves returns moves, at most one per target, that bring the replica counts towards
// their mean, share no further failure domain, and keep the balance of memory. isIdle selects the servers that may take part,
// and listCandidates returns the movable partitions of one.
func (c *Cluster) PlanReplicaMoves(plan *MemoryPlan, isIdle func(id uint64) bool, listCandidates func(id uint64) iter.Seq[Candidate]) []Move {
	servers := c.listAvailable(isIdle, func(m *member) float64 { return float64(m.replicaCount) })
	return c.planInZones(servers, func(subset []*member, moves []Move) []Move {
		mean := getMeanReplicaCount(subset)
		if len(subset) == len(servers) {
			mean = c.getMeanReplicaCount()
		}
		return c.planMovesAmong(plan, subset, mean, listCandidates, moves)
	})
}

// planInZones calls appendMoves for all servers and, if that finds no move, for those of each zone. A replica may be
// confined to its zone, whose servers need not be the fullest or the emptiest of the cluster.
func (c *Cluster) planInZones(servers []*member, appendMoves func(servers []*member, moves []Move) []Move) []Move {
	moves := appendMoves(servers, nil)
	if len(moves) > 0 || c.countDomains().zones == 1 {
		return moves
	}
	zones := map[string][]*member{}
	for _, m := range servers {
		zones[m.Zone] = append(zones[m.Zone], m)
	}
	for _, zone := range slices.Sorted(maps.Keys(zones)) {
		moves = appendMoves(zones[zone], moves)
	}
	return moves
}

// planMovesAmong appends to moves. servers is in increasing order of the replica count.
func (c *Cluster) planMovesAmong(plan *MemoryPlan, servers []*member, mean float64, listCandidates func(id uint64) iter.Seq[Candidate], moves []Move) []Move {
	deltas := map[*member]int{}
	for _, target := range servers[:min(len(servers), maxBalanceTargets)] {
		sources := slices.Clone(servers[max(0, len(servers)-maxBalanceSources):])
		slices.SortStableFunc(sources, func(a, b *member) int { return cmp.Compare(b.replicaCount+deltas[b], a.replicaCount+deltas[a]) })
		for _, source := range sources {
			high, low := float64(source.replicaCount+deltas[source]), float64(target.replicaCount+deltas[target])
			if target.IsFull || high-low < 2 || (high <= mean*(1+balanceTolerance) && low >= mean*(1-balanceTolerance)) {
				break
			}
			if moved := c.chooseMovedPartition(plan, source, target, listCandidates(source.ID), moves); moved.PartitionID != 0 {
				moves = append(moves, Move{PartitionID: moved.PartitionID, From: source.ID, To: target.ID})
				plan.recordMove(source, target, moved.Size)
				deltas[source], deltas[target] = deltas[source]-1, deltas[target]+1
				break
			}
		}
	}
	return moves
}

// chooseMovedPartition prefers a move into an existing copyset, then one out of the smallest
// copyset, which disappears first.
func (c *Cluster) chooseMovedPartition(plan *MemoryPlan, source, target *member, candidates iter.Seq[Candidate], planned []Move) (moved Candidate) {
	var best score
	for candidate := range candidates {
		if !plan.keepsBalance(source, target, candidate.Size) {
			continue
		}
		after := c.replaceMember(candidate, source, target, planned)
		if after == nil {
			continue
		}
		candidateScore := score{countTrue(c.copysets[encodeSet(listIDs(after))] == nil)}
		if set := c.copysets[encodeSet(candidate.Servers)]; set != nil {
			candidateScore[1] = set.partitionCount
		}
		if moved.PartitionID == 0 || candidateScore.isBelow(best) {
			moved, best = candidate, candidateScore
		}
	}
	return moved
}

// replaceMember returns the servers of candidate after a move, or nil if that is impossible or raises the risk.
func (c *Cluster) replaceMember(candidate Candidate, source, target *member, planned []Move) []*member {
	if slices.Contains(candidate.Servers, target.ID) || containsPartition(planned, candidate.PartitionID) {
		return nil
	}
	before := c.findMembers(candidate.Servers)
	after := append(slices.DeleteFunc(slices.Clone(before), func(m *member) bool { return m == source }), target)
	if rateRisk(before).isBelow(rateRisk(after)) {
		return nil
	}
	return after
}

func containsPartition(moves []Move, partitionID uint64) bool {
	return slices.ContainsFunc(moves, func(move Move) bool { return move.PartitionID == partitionID })
}

// leaderPlan is the expected effect of the transfers that are planned so far.
type leaderPlan struct {
	cluster *Cluster
	// loads has the servers that take part.
	loads         map[uint64]float64
	getLoadLimit  func(id uint64) float64
	deltas        map[uint64]int
	hasGainedLoad map[uint64]bool
	moves         []Move
}

func (p *leaderPlan) getLeaderCount(id uint64) int {
	return p.cluster.servers[id].leaderCount + p.deltas[id]
}

// acceptsLoad allows a server that has a limit one busy partition per plan, of a quarter of that limit at most.
func (p *leaderPlan) acceptsLoad(id uint64, load float64) bool {
	limit := p.getLoadLimit(id)
	return math.IsInf(limit, 1) || p.loads[id]+load <= limit && load <= limit/4 && !p.hasGainedLoad[id]
}

// addTransfers plans, up to limit times, the transfer from source with the highest positive gain.
func (p *leaderPlan) addTransfers(source uint64, candidates []Candidate, limit int, getGain func(candidate Candidate, target uint64) float64) {
	for range limit {
		var best Move
		var bestGain, bestLoad float64
		for _, candidate := range candidates {
			for _, target := range candidate.Servers {
				_, takesPart := p.loads[target]
				if !takesPart || target == source || candidate.Load > 0 && !p.acceptsLoad(target, candidate.Load) {
					continue
				}
				if gain := getGain(candidate, target); gain > bestGain && !containsPartition(p.moves, candidate.PartitionID) {
					best, bestGain, bestLoad = Move{candidate.PartitionID, source, target}, gain, candidate.Load
				}
			}
		}
		if bestGain == 0 {
			return
		}
		p.moves, p.hasGainedLoad[best.To] = append(p.moves, best), p.hasGainedLoad[best.To] || bestLoad > 0
		p.deltas[source], p.deltas[best.To] = p.deltas[source]-1, p.deltas[best.To]+1
		p.loads[source], p.loads[best.To] = p.loads[source]-bestLoad, p.loads[best.To]+bestLoad
	}
}

// PlanLeaderTransfers returns transfers that relieve servers with a high load, and that even out
// the leader counts without creating such a server. loads holds the persistent load, in requests
// per second, of each server that may take part; the plan modifies it. No transfer raises a load above
// getLoadLimit, which may be infinite. listLed returns the movable partitions that a server leads.
func (c *Cluster) PlanLeaderTransfers(loads map[uint64]float64, getLoadLimit func(id uint64) float64, listLed func(id uint64) iter.Seq[Candidate]) []Move {
	plan := &leaderPlan{cluster: c, loads: loads, getLoadLimit: getLoadLimit, deltas: map[uint64]int{}, hasGainedLoad: map[uint64]bool{}}
	takesPart := func(id uint64) bool { _, found := loads[id]; return found }
	servers := c.listAvailable(takesPart, func(m *member) float64 { return -loads[m.ID] })
	var meanLoad, meanCount float64
	for _, m := range servers {
		meanLoad += loads[m.ID] / float64(len(servers))
		meanCount += float64(m.leaderCount) / float64(len(servers))
	}
	hotLoad := max(hotLoadRatio*meanLoad, minimumHotLoad)
	for _, source := range servers[:min(len(servers), maxLeaderSources)] {
		if loads[source.ID] <= hotLoad {
			break
		}
		plan.addTransfers(source.ID, slices.Collect(listLed(source.ID)), 1, func(candidate Candidate, target uint64) float64 {
			// The gain is the decrease of the higher of the two loads, less a margin for noise and the cost of a transfer.
			return min(candidate.Load-minimumTransferredShare*meanLoad, loads[source.ID]-loads[target]-candidate.Load-balanceTolerance*meanLoad)
		})
	}

	minimumDifference := max(2, int(balanceTolerance*meanCount))
	servers = c.listAvailable(takesPart, func(m *member) float64 { return -float64(m.leaderCount) })
	for _, source := range servers[:min(len(servers), maxLeaderSources)] {
		if source.leaderCount-servers[len(servers)-1].leaderCount < minimumDifference {
			break
		}
		plan.addTransfers(source.ID, slices.Collect(listLed(source.ID)), 8, func(candidate Candidate, target uint64) float64 {
			difference := plan.getLeaderCount(source.ID) - plan.getLeaderCount(target)
			if difference < minimumDifference || (candidate.Load > 0 && loads[target]+candidate.Load > hotLoad*(1-balanceTolerance)) {
				return 0
			}
			// Among equal differences, the load goes to the server that has less of it.
			return float64(difference) + min(candidate.Load, loads[source.ID]-loads[target]-candidate.Load)/(2*hotLoad+candidate.Load+loads[target])/2
		})
	}
	return plan.moves
}
