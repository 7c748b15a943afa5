package manager

import (
	"cmp"
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/manager/placement"
	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// serverMemory holds bytes. usage, limit and report are those of the last heartbeat.
type serverMemory struct {
	usage, limit uint64
	report       *pb.MemoryReport
	// stored is the size of the partitions that have the server in their countedSet.
	stored uint64
}

// countStoredBytes adds the size of p to its servers (delta 1), or subtracts it (delta -1).
func (c *controller) countStoredBytes(p *partition, delta int) {
	for _, storeID := range p.countedSet {
		c.servers[storeID].memory.stored += uint64(delta) * p.report.GetSizeBytes()
	}
}

func (c *controller) hasMemoryPressure() bool {
	for _, s := range c.servers {
		if s.isLive && s.isActive() && s.isMemoryHigh() {
			return true
		}
	}
	return false
}

func (c *controller) newMemoryPlan(plan *reservations) *placement.MemoryPlan {
	servers := map[uint64]*placement.Memory{}
	for id, s := range c.servers {
		if c.isSettled(s) {
			servers[id] = &placement.Memory{Limit: float64(s.memory.limit), Usage: float64(s.memory.usage), Stored: float64(s.memory.stored),
				IsHigh: s.isMemoryHigh(), IsExhausted: s.memoryState == pb.MemoryState_MEMORY_STATE_EXHAUSTED}
		}
	}
	addUsage := func(storeID uint64, size float64) {
		if memory := servers[storeID]; memory != nil {
			memory.Usage += size
		}
	}
	// The usage does not show the moves in progress yet.
	addMove := func(p *partition) {
		size := float64(p.report.GetSizeBytes())
		for _, storeID := range p.countedSet {
			if member := state.FindStore(p.record.Group, storeID); member == nil || member.IsLearner {
				addUsage(storeID, size)
			}
		}
		for _, member := range slices.Concat(p.record.Group.Members, p.record.Retired) {
			if !slices.Contains(p.countedSet, member.StoreId) {
				addUsage(member.StoreId, -size)
			}
		}
	}
	for id, p := range c.waitingPartitions {
		if !plan.moved[id] {
			addMove(p)
		}
	}
	for id := range plan.moved {
		addMove(c.partitions[id])
	}
	return placement.NewMemoryPlan(servers)
}

// listLargest returns the function that lists the stable partitions of a server by size.
func (c *controller) listLargest(plan *reservations) placement.ListLargest {
	return func(storeID uint64) (candidates []placement.Candidate) {
		for id := range c.servers[storeID].Partitions {
			if p := c.partitions[id]; !plan.moved[id] && c.isStable(p) {
				candidates = append(candidates, placement.Candidate{PartitionID: id, Servers: p.countedSet, Size: float64(p.report.SizeBytes)})
			}
		}
		slices.SortFunc(candidates, func(a, b placement.Candidate) int { return cmp.Compare(b.Size, a.Size) })
		return candidates
	}
}

// relieveServers moves replicas off the servers that are near their memory limit. It yields only to the repair of
// partitions that lack a replica.
func (c *controller) relieveServers(plan *reservations) {
	if len(c.repairs[priorityLastMajority])+len(c.repairs[priorityDegraded]) == 0 && c.hasMemoryPressure() {
		c.startMoves(c.placement.PlanRelief(c.newMemoryPlan(plan), c.isIdle, c.listLargest(plan)), plan)
	}
}

// getCreationTarget returns the count of usable partitions up to which f gets new ones. Near the memory limit, the empty
// partitions of idle file systems would take the memory and the time that relief needs.
func (c *controller) getCreationTarget(f *fileSystem) int {
	if f.load == 0 && f.Record.Settings.OpenPartitions == 0 && f.countUsable() < f.openTarget && c.hasMemoryPressure() {
		return 1
	}
	return f.openTarget
}
