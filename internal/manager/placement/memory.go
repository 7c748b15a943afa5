package placement

import (
	"cmp"
	"slices"
)

// The fractions of a server's memory limit. A server takes no replica from 80% on. See journal/memory-balancing.md.
const (
	// reliefUsage is how far relief lowers its source, and how far it may raise its target.
	reliefUsage = 0.76
	// maxUrgentUsage is how far the relief of an exhausted server may raise its target, whose partitions then still grow.
	maxUrgentUsage = 0.87
	// maxBalancedUsage is how far any other move may raise its target.
	maxBalancedUsage = 0.7
	// minFillTolerance is the least deviation from the mean fill that is evened out.
	minFillTolerance = 0.025
)

// Memory describes a server as it will be after the moves in progress, in bytes.
type Memory struct {
	// Limit is zero if it is unknown.
	Limit, Usage float64
	// Stored is the sum of the sizes of its replicas. Unlike Usage, it has no noise.
	Stored float64
	// IsHigh is true for a server that takes no new directory. If IsExhausted is true too, its partitions do not grow.
	IsHigh, IsExhausted bool
}

// getFill returns the fraction of the limit that the replicas take once size is added.
func (m *Memory) getFill(size float64) float64 { return (m.Stored + size) / m.Limit }

func (m *Memory) hasRoom(size, maxUsage float64) bool {
	return m.Limit == 0 || m.Usage+size <= maxUsage*m.Limit
}

func (m *Memory) needsRelief() bool { return m.IsHigh && !m.hasRoom(0, reliefUsage) }

// MemoryPlan holds the servers that may take part in a plan, and follows the moves that are planned with it.
type MemoryPlan struct {
	servers             map[uint64]*Memory
	meanFill, tolerance float64
}

// NewMemoryPlan takes ownership of servers.
func NewMemoryPlan(servers map[uint64]*Memory) *MemoryPlan {
	var stored, limit float64
	for _, memory := range servers {
		if memory.Limit != 0 {
			stored, limit = stored+memory.Stored, limit+memory.Limit
		}
	}
	meanFill := stored / max(limit, 1)
	return &MemoryPlan{servers, meanFill, max(minFillTolerance, balanceTolerance*meanFill)}
}

// get treats a server that the plan lacks as one with an unknown limit.
func (p *MemoryPlan) get(m *member) *Memory { return cmp.Or(p.servers[m.ID], &Memory{}) }

func (p *MemoryPlan) recordMove(source, target *member, size float64) {
	from, to := p.get(source), p.get(target)
	from.Stored, from.Usage, to.Stored, to.Usage = from.Stored-size, from.Usage-size, to.Stored+size, to.Usage+size
}

// keepsBalance reports whether a move gives no reason for one that undoes it.
func (p *MemoryPlan) keepsBalance(source, target *member, size float64) bool {
	from, to := p.get(source), p.get(target)
	return to.hasRoom(size, maxBalancedUsage) && (size == 0 || from.Limit == 0 || to.Limit == 0 ||
		to.getFill(size) <= p.meanFill+p.tolerance && from.getFill(-size) >= p.meanFill-p.tolerance)
}

// ListLargest returns movable partitions of a server, the largest first.
type ListLargest func(id uint64) []Candidate

// PlanRelief returns moves, at most one per target, off the servers that are near their memory limit. isIdle selects the targets.
func (c *Cluster) PlanRelief(plan *MemoryPlan, isIdle func(id uint64) bool, listLargest ListLargest) []Move {
	getUsage := func(m *member) float64 { return plan.get(m).Usage / plan.get(m).Limit }
	needsRelief := func(source, _ *member) bool { return plan.get(source).needsRelief() }
	servers := c.listAvailable(func(id uint64) bool {
		memory := plan.servers[id]
		return memory != nil && memory.Limit != 0 && (memory.IsHigh || isIdle(id))
	}, getUsage)
	return c.planInZones(servers, func(servers []*member, moves []Move) []Move {
		return c.planBySize(plan, servers, moves, listLargest, getUsage, needsRelief, func(source, target *member, size float64) bool {
			from, maxUsage := plan.get(source), reliefUsage
			if from.IsExhausted && !from.hasRoom(0, maxUrgentUsage) {
				maxUsage = maxUrgentUsage
			}
			// Replicas far below the mean size would free little, and take the room that a large one needs.
			return 4*size*float64(source.replicaCount) >= from.Stored && plan.get(target).hasRoom(size, maxUsage)
		})
	})
}

// PlanSizeMoves returns moves, at most one per target, that bring the servers towards the same fill. isIdle selects the
// servers that may take part.
func (c *Cluster) PlanSizeMoves(plan *MemoryPlan, isIdle func(id uint64) bool, listLargest ListLargest) []Move {
	getFill := func(m *member) float64 { return plan.get(m).getFill(0) }
	isUneven := func(source, target *member) bool {
		high, low := getFill(source), getFill(target)
		return high-low > plan.tolerance && (high > plan.meanFill+plan.tolerance || low < plan.meanFill-plan.tolerance)
	}
	servers := c.listAvailable(func(id uint64) bool { return plan.servers[id] != nil && plan.servers[id].Limit != 0 && isIdle(id) }, getFill)
	return c.planInZones(servers, func(servers []*member, moves []Move) []Move {
		return c.planBySize(plan, servers, moves, listLargest, getFill, isUneven, func(source, target *member, size float64) bool {
			from, to := plan.get(source), plan.get(target)
			return size > 0 && to.hasRoom(size, maxBalancedUsage) && to.getFill(size) <= from.getFill(-size)
		})
	})
}

// planBySize appends, for each target, the largest move that accepts allows from the first source for which isDue is true.
// servers is in increasing order of getLevel.
func (c *Cluster) planBySize(plan *MemoryPlan, servers []*member, moves []Move, listLargest ListLargest, getLevel func(*member) float64,
	isDue func(source, target *member) bool, accepts func(source, target *member, size float64) bool,
) []Move {
	candidates := map[*member][]Candidate{}
	sources := slices.Clone(servers[max(0, len(servers)-maxBalanceSources):])
	for _, target := range servers[:min(len(servers), maxBalanceTargets)] {
		slices.SortStableFunc(sources, func(a, b *member) int { return cmp.Compare(getLevel(b), getLevel(a)) })
		for _, source := range sources {
			if target.IsFull || source == target || !isDue(source, target) {
				continue
			}
			if _, isListed := candidates[source]; !isListed {
				candidates[source] = listLargest(source.ID)
			}
			index := slices.IndexFunc(candidates[source], func(candidate Candidate) bool {
				return accepts(source, target, candidate.Size) && c.replaceMember(candidate, source, target, moves) != nil
			})
			if index >= 0 {
				moved := candidates[source][index]
				moves = append(moves, Move{PartitionID: moved.PartitionID, From: source.ID, To: target.ID})
				plan.recordMove(source, target, moved.Size)
				break
			}
		}
	}
	return moves
}
