package manager

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// graceDuration is how long a partition without a serving leader still counts as open, so that
	// an election or a failover of the managers creates no partition.
	graceDuration = 5 * time.Second
	// openTargetHold is how long the count of open partitions stays up after the load has fallen.
	openTargetHold = 30 * time.Second
	// minimumLoadPerServer is a floor, in requests per second, on the cluster load of which a file
	// system has a share. Without it one request in an idle cluster would be a share of 100%.
	minimumLoadPerServer = 200
	// maxIdleOpenCount bounds the partitions that are open without load. They only have to carry the seconds in
	// which the count follows a new load.
	maxIdleOpenCount = 64
	// extraSpareCandidates is how many more spare partitions than needed are compared.
	extraSpareCandidates = 32
)

// partitionClass says how a partition contributes to the open partitions of its file system.
type partitionClass uint8

const (
	// classClosed is sealed, full, or has not served for graceDuration.
	classClosed partitionClass = iota
	// classFresh serves and has capacity.
	classFresh
	// classNearlyFull is unsealed, but its successor is due. It stays open until that one serves.
	classNearlyFull
	// classExpected is likely to be classFresh soon.
	classExpected
	classCount
)

// isNearThreshold reports whether the partition has reached seven eighths of a threshold, or is
// sealed and has not shrunk to half of it.
func isNearThreshold(p *partition) bool {
	settings := p.fileSystem.Record.Settings
	return p.report.GetState() == pb.PartitionState_PARTITION_STATE_SEALED ||
		p.report.GetInodeCount() >= settings.ThresholdInodes-settings.ThresholdInodes/8 ||
		p.report.GetSizeBytes() >= settings.ThresholdBytes-settings.ThresholdBytes/8
}

func countRemainingNumbers(p *partition) uint64 {
	record := p.record
	return record.AllocationLimit - min(record.AllocationLimit, max(p.report.GetNextInode(), record.Start, record.AllocationFloor))
}

func (c *controller) getClass(p *partition) partitionClass {
	record, state := p.record, p.report.GetState()
	isTail := record.End == 0
	// A tail gets more numbers instead of a successor.
	hasRoom := !isNearThreshold(p) && (isTail || countRemainingNumbers(p) > min(p.fileSystem.Record.Settings.RangeSize, record.End-record.Start)/8)
	isAwaitingNumbers := isTail && (p.report.GetAssignmentVersion() < record.AssignmentVersion || countRemainingNumbers(p) == 0)
	switch {
	case p.isCreating():
		return classExpected
	case c.isMemoryHigh(p):
		return classClosed
	case p.isServing() && state == pb.PartitionState_PARTITION_STATE_OPEN && hasRoom:
		return classFresh
	case p.isServing() && state == pb.PartitionState_PARTITION_STATE_OPEN:
		return classNearlyFull
	case p.isServing() && hasRoom && isAwaitingNumbers:
		return classExpected
	case !p.isServing() && hasRoom && c.clock.Now() < p.graceDeadline:
		return classExpected
	default:
		return classClosed
	}
}

func (c *controller) classifyPartition(p *partition) {
	f, class := p.fileSystem, c.getClass(p)
	if class != p.class {
		delete(f.classes[p.class], p.record.Id)
		if p.class = class; class != classClosed {
			f.classes[class][p.record.Id] = p
		}
		c.markFileSystem(f)
	} else if !p.isCreating() && p.record.End == 0 && (needsLimitRaise(p) || isNearThreshold(p)) {
		c.markFileSystem(f)
	}
}

// expiry is the end of a grace period. All have the same duration, so a queue keeps them in order.
type expiry struct {
	partition *partition
	deadline  time.Duration
}

func (c *controller) startGrace(p *partition) {
	p.graceDeadline = c.clock.Now() + graceDuration
	c.expiries = append(c.expiries, expiry{p, p.graceDeadline})
}

// expireGrace also examines the partition, since a replica that is still absent now counts as missing.
func (c *controller) expireGrace() {
	for len(c.expiries) > 0 && c.expiries[0].deadline <= c.clock.Now() {
		if p := c.expiries[0].partition; p.record != nil {
			c.classifyPartition(p)
			c.changedPartitions[p.record.Id] = p
		}
		c.expiries = c.expiries[1:]
	}
}

// computeOpenTarget returns how many partitions of a file system should be open. The loads are in
// requests per second. See journal/open-partition-count.md.
func computeOpenTarget(serverCount int, load, clusterLoad int64) int {
	share := float64(load) / float64(max(clusterLoad, int64(serverCount)*minimumLoadPerServer, 1))
	return max(1, min(serverCount, max(8, min(serverCount/8, maxIdleOpenCount), int(math.Ceil(2*share*float64(serverCount))))))
}

// computeLoadTarget returns the count for the measured load of f. Its share includes what the other file systems expect, or
// the first of several starting jobs to be reported would seem to have the whole load.
func (c *controller) computeLoadTarget(f *fileSystem) int {
	return computeOpenTarget(c.placement.GetActiveCount(), f.load, c.load+c.expectedLoad-f.burst.expectedLoad)
}

// updateOpenTarget follows a rise of the load or of the expected load at once, and a fall after openTargetHold.
func (c *controller) updateOpenTarget(f *fileSystem) {
	now, target := c.clock.Now(), c.computeLoadTarget(f)
	burstTarget := c.updateBurst(f, target)
	if fixed := f.Record.Settings.OpenPartitions; fixed != 0 {
		f.openTarget, f.openTargetTime = int(fixed), math.MinInt64/2
		return
	}
	if burstTarget > f.openTarget {
		f.burst.startGrowth(now, len(f.open), burstTarget)
	}
	if target = max(target, burstTarget); target >= f.openTarget || f.openTargetTime < now-openTargetHold {
		f.openTarget, f.openTargetTime = target, now
	}
}

// selectOpenPartitions keeps the open partitions that are still fresh, adds spare ones, and fills
// up with nearly full ones.
func (c *controller) selectOpenPartitions(f *fileSystem) {
	open, leaderCounts := make(partitionSet, len(f.open)), map[uint64]int{}
	for _, class := range []partitionClass{classFresh, classNearlyFull} {
		var kept, spare []*partition
		for id := range f.open {
			if p := f.classes[class][id]; p != nil {
				kept = append(kept, p)
			}
		}
		addEvenly(open, leaderCounts, kept, f.openTarget)
		for id, p := range f.classes[class] {
			if len(open) == f.openTarget || len(spare) == f.openTarget-len(open)+extraSpareCandidates {
				break
			}
			if open[id] == nil && p.record.End != 0 {
				spare = append(spare, p)
			}
		}
		addEvenly(open, leaderCounts, spare, f.openTarget)
		// A tail that fills needs a fresh successor, so it is opened only if no other partition is left.
		if tail := f.classes[class][f.GetTailID()]; tail != nil && open[tail.record.Id] == nil {
			addEvenly(open, leaderCounts, []*partition{tail}, f.openTarget)
		}
	}
	f.burst.updateGrowth(c.clock.Now(), len(open), f.openTarget)
	isChanged := !maps.Equal(open, f.open) || f.openList.GetIsBurst() != f.burst.isActive || f.openList.GetIsGrowing() != f.burst.isGrowing
	f.open = open
	// Until the reports are in, the servers are better served by the list of the previous leader.
	if (f.openList != nil && isChanged) || (f.openList == nil && (len(open) == f.openTarget || c.hasAllReports)) {
		c.publishOpenList(f)
		c.notifySubscribers(f)
	}
}

// addEvenly adds candidates to open until it has target partitions, first those whose leader has the
// fewest. Among equals it takes the oldest.
func addEvenly(open partitionSet, leaderCounts map[uint64]int, candidates []*partition, target int) {
	slices.SortFunc(candidates, func(a, b *partition) int { return cmp.Compare(a.record.Start, b.record.Start) })
	for level := 0; len(candidates) > 0 && len(open) < target; level++ {
		candidates = slices.DeleteFunc(candidates, func(p *partition) bool {
			if len(open) == target || leaderCounts[p.countedLeader] > level {
				return false
			}
			open[p.record.Id] = p
			leaderCounts[p.countedLeader]++
			return true
		})
	}
}

func (c *controller) publishOpenList(f *fileSystem) {
	c.openVersion++
	f.openList = &pb.OpenPartitionList{Version: c.openVersion, PartitionIds: slices.Sorted(maps.Keys(f.open)),
		BurstThreshold: c.getBurstThreshold(f), IsBurst: f.burst.isActive, IsGrowing: f.burst.isGrowing}
	for _, id := range f.openList.PartitionIds {
		f.openList.Loads = append(f.openList.Loads, f.getPublishedLoad(id))
	}
}

// getPlacementLoad is the load by which servers compare open partitions. It is mostly that of the leader, which may
// also lead other open partitions, busy sealed ones, or the root. It follows a rise at once, and a fall slowly, so that
// a server gets fewer directories after a burst. See journal/root-hot-spot.md.
func (p *partition) getPlacementLoad() float32 {
	if p.leader == nil {
		return float32(p.load)
	}
	return float32(max(float64(p.leader.load), p.leader.averageLoad))
}

// publishLoads makes a new version of the list if a load has changed and the file system has requests. The servers
// fetch it with their periodic heartbeats.
func (c *controller) publishLoads(f *fileSystem) {
	wasIdle := f.isIdle
	if f.openList != nil && f.openList.BurstThreshold != c.getBurstThreshold(f) {
		c.publishOpenList(f)
	}
	if f.isIdle = f.load == 0; f.isIdle && wasIdle {
		return
	}
	for index, id := range f.openList.GetPartitionIds() {
		if f.openList.Loads[index] != f.getPublishedLoad(id) {
			c.publishOpenList(f)
			return
		}
	}
}

func (c *controller) notifySubscribers(f *fileSystem) {
	// A subscriber that still has a replica adds itself again with the heartbeat that is requested here.
	for s := range f.subscribers {
		c.requestHeartbeat(s, urgencyUpdate)
	}
	clear(f.subscribers)
}
