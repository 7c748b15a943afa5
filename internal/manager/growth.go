package manager

import (
	"maps"
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// creationTimeout runs from the dispatch of a creation. It doubles after each timeout in a file
	// system, up to maxCreationBackoffs times.
	creationTimeout     = 5 * time.Second
	maxCreationBackoffs = 4
	// slowCreationFactor is how many times as long as a recent successful creation another may take.
	slowCreationFactor = 4
	// lateReplicaTimeout is how long a ready group waits for a live member that lacks its replica.
	lateReplicaTimeout = 300 * time.Millisecond

	maxCreationsPerPass = 256
)

// reconcileCreation abandons a half-built group that is unlikely to become ready.
func (c *controller) reconcileCreation(p *partition) {
	now, f := c.clock.Now(), p.fileSystem
	if p.readyTime == 0 {
		c.observeCreation(p)
	}
	if p.hasLeader() {
		if p.readyTime == 0 {
			p.readyTime = now
		}
		c.markFileSystem(f)
		return
	}
	liveCount := 0
	for _, member := range p.record.Group.Members {
		if c.servers[member.StoreId].isLive {
			liveCount++
		}
	}
	p.creationTimeout = max(p.creationTimeout, c.getCreationTimeout(f))
	isLate := p.stepTime != 0 && now-p.stepTime > p.creationTimeout
	if !c.hasAllReports || (!isLate && liveCount > len(p.record.Group.Members)/2) {
		return
	}
	if isLate {
		f.abandonCount++
	}
	c.logger.Warn("abandoning a half-built partition", "file_system", f.Record.Name, "partition_id", p.record.Id, "live_server_count", liveCount)
	c.addCommand(&pb.ManagerCommand{Operation: &pb.ManagerCommand_AbandonPartition{AbandonPartition: p.record.Id}})
}

// getCreationTimeout grows while other creations succeed slowly, since a replacement would only queue behind them.
func (c *controller) getCreationTimeout(f *fileSystem) time.Duration {
	timeout := creationTimeout << min(f.abandonCount, maxCreationBackoffs)
	if c.clock.Now()-c.window.successTime < creationTimeout {
		timeout = max(timeout, slowCreationFactor*c.window.successDuration)
	}
	return min(timeout, creationTimeout<<maxCreationBackoffs)
}

func (c *controller) isReady(p *partition) bool {
	isLate := func(member *pb.GroupMember) bool {
		return c.servers[member.StoreId].isLive && !c.isReplicaLive(p, member)
	}
	return p.hasLeader() && p.readyTime != 0 &&
		(c.clock.Now()-p.readyTime >= lateReplicaTimeout || !slices.ContainsFunc(p.record.Group.Members, isLate))
}

func (c *controller) reconcileFileSystem(f *fileSystem, plan *reservations) {
	c.updateCatalogEntry(f)
	if f.IsLoading() {
		c.reconcileLoad(f, plan)
	}
	if f.IsHidden() {
		return
	}
	c.updateOpenTarget(f)
	c.selectOpenPartitions(f)
	if f.announcedVersion != f.Route.Version() {
		f.announcedVersion = f.Route.Version()
		c.notifySubscribers(f)
	}
	tail := c.partitions[f.GetTailID()]
	if tail != nil && needsLimitRaise(tail) {
		c.addCommand(&pb.ManagerCommand{Operation: &pb.ManagerCommand_RaiseLimit{
			RaiseLimit: &pb.LimitRaise{PartitionId: tail.record.Id, ExpectedLimit: tail.record.AllocationLimit}}})
	}
	c.planGrants(f)
	c.activatePartitions(f)
	if c.canPlace {
		c.createPartitions(f, tail, plan)
	}
}

// needsLimitRaise reports whether the tail has less than half a grant left and capacity for more inodes.
func needsLimitRaise(tail *partition) bool {
	return tail.report.GetAssignmentVersion() > 0 && !isNearThreshold(tail) &&
		countRemainingNumbers(tail) < (tail.fileSystem.Record.Settings.RangeSize+1)/2
}

func (c *controller) activatePartitions(f *fileSystem) {
	var ready []uint64
	hasRoot := f.Route != nil
	for _, id := range slices.Sorted(maps.Keys(f.Creating)) {
		switch p := c.partitions[id]; {
		case !c.isReady(p):
		case !p.record.IsRoot:
			ready = append(ready, id)
		case !hasRoot:
			ready, hasRoot = slices.Insert(ready, 0, id), true
		default: // a second root, left by a commit whose outcome was unknown
			c.addCommand(&pb.ManagerCommand{Operation: &pb.ManagerCommand_AbandonPartition{AbandonPartition: id}})
		}
	}
	if f.IsLoading() {
		ready = ready[:min(len(ready), f.CountMissingRanges())]
	}
	if hasRoot && len(ready) > 0 {
		incomplete := slices.DeleteFunc(slices.Clone(ready), func(id uint64) bool {
			liveCount, voterCount := c.countLiveVoters(c.partitions[id], 0)
			return liveCount == voterCount
		})
		c.addCommand(&pb.ManagerCommand{Operation: &pb.ManagerCommand_ActivatePartitions{
			ActivatePartitions: &pb.PartitionActivation{FileSystemId: f.Record.Id, PartitionIds: ready, IncompletePartitionIds: incomplete}}})
	}
}

// createPartitions starts the root, the successors that no reopened partition can replace, and a
// fresh successor for a tail near its threshold.
func (c *controller) createPartitions(f *fileSystem, tail *partition, plan *reservations) {
	count := c.getCreationTarget(f) - f.countUsable()
	needsRoot := tail == nil
	for id := range f.Creating {
		needsRoot = needsRoot && !c.partitions[id].record.IsRoot
	}
	if f.IsLoading() {
		count = f.CountMissingRanges() - len(f.Creating)
	}
	isUrgent := tail != nil && !f.IsLoading() && (isNearThreshold(tail) || f.countUsable() == 0) && len(f.Creating) == 0
	if needsRoot || isUrgent {
		count = max(count, 1)
	}
	if count <= 0 {
		return
	}
	if count = c.limitCreations(f, count, isUrgent, plan); needsRoot {
		count = max(count, 1)
	}
	openLeaders := countLeaders(f.open, f.classes[classExpected])
	excludedIDs := c.listExcludedGrowthTargets(f)
	for ; count > 0; count, needsRoot = count-1, false {
		if plan.creationCount >= maxCreationsPerPass {
			c.deferredFileSystems = append(c.deferredFileSystems, f)
			return
		}
		storeIDs := c.placement.ChooseReplicaSet(c.placement.GetReplicationFactor(needsRoot), openLeaders, excludedIDs...)
		if storeIDs == nil && needsRoot {
			storeIDs = c.placement.ChooseReplicaSet(c.placement.GetReplicationFactor(false), openLeaders)
		}
		if storeIDs == nil {
			return
		}
		plan.reservePartition(storeIDs)
		openLeaders[storeIDs[0]]++
		c.addCommand(&pb.ManagerCommand{Operation: &pb.ManagerCommand_CreatePartition{
			CreatePartition: &pb.PartitionCreation{FileSystemId: f.Record.Id, StoreIds: storeIDs, IsRoot: needsRoot}}})
	}
}

// countLeaders counts the partitions of the sets per leading store.
func countLeaders(sets ...partitionSet) map[uint64]int {
	counts := map[uint64]int{}
	for _, set := range sets {
		for _, p := range set {
			counts[p.countedLeader]++
		}
	}
	return counts
}
