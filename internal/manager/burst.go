package manager

import (
	"math"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/manager/placement"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

// A job creates its directories before it writes, and directories never move. So the clients that create directories
// count as load, and their directories wait for the partitions that this load needs. See journal/cold-start.md.
const (
	// burstDuration is how long a burst lasts after its expected load has last needed more partitions than the measured one.
	burstDuration = 5 * time.Second
	// minBurstFactor is how many times as many partitions the predicted load must need to start a burst. Smaller differences
	// arise whenever jobs start in many file systems.
	minBurstFactor = 2
	// burstLoadRatio is the measured load of a file system over the expected load at which one server asks the managers.
	burstLoadRatio = 4
)

type directoryClients struct {
	count  int64
	expiry time.Duration
}

// burstState is what the recent directories of a file system predict.
type burstState struct {
	// reports holds the last nonzero RouteSubscription.DirectoryClientCount by store id.
	reports map[uint64]directoryClients
	// expectedLoad is the amount, in requests per second, by which the predicted load exceeds the measured one.
	expectedLoad int64
	// isActive is true until endTime.
	isActive bool
	endTime  time.Duration
	// isGrowing is true while new directories wait, at most until growthDeadline.
	isGrowing      bool
	growthDeadline time.Duration
	// nextGrowthTime delays the next wait after one that timed out.
	nextGrowthTime time.Duration
}

// getDemand returns the higher of the measured and the predicted load.
func (f *fileSystem) getDemand() int64 { return f.load + f.burst.expectedLoad }

// observeDirectoryClients updates the open lists at once, since the sender waits for the reply to this heartbeat.
func (c *controller) observeDirectoryClients(s *server, subscriptions []*pb.RouteSubscription) {
	var reported []*fileSystem
	for _, subscription := range subscriptions {
		if f := c.fileSystems[subscription.FileSystemId]; subscription.DirectoryClientCount > 0 && f != nil && !f.IsHidden() {
			if f.burst.reports == nil {
				f.burst.reports = map[uint64]directoryClients{}
			}
			f.burst.reports[s.getID()] = directoryClients{int64(subscription.DirectoryClientCount), c.clock.Now() + placement.BurstWindow}
			c.updateExpectedLoad(f)
			reported = append(reported, f)
		}
	}
	for _, f := range reported {
		target, wasActive := f.openTarget, f.burst.isActive
		if c.updateOpenTarget(f); f.openTarget != target || f.burst.isActive != wasActive {
			c.selectOpenPartitions(f)
			c.markFileSystem(f)
		}
	}
}

func (c *controller) updateExpectedLoad(f *fileSystem) {
	now, clientCount := c.clock.Now(), int64(0)
	for storeID, report := range f.burst.reports {
		if now < report.expiry {
			clientCount += report.count
		} else {
			delete(f.burst.reports, storeID)
		}
	}
	expectedLoad := max(0, clientCount*placement.DirectoryLoad-f.load)
	if expectedLoad > 0 && (!c.canPlace || c.hasMemoryPressure()) { // After a failover, f.load is incomplete.
		expectedLoad = 0
	}
	c.expectedLoad += expectedLoad - f.burst.expectedLoad
	f.burst.expectedLoad = expectedLoad
}

// updateBurst returns the count of open partitions for the predicted load if that starts or extends a burst, and otherwise zero.
// loadTarget is the count for the measured load.
func (c *controller) updateBurst(f *fileSystem, loadTarget int) (target int) {
	c.updateExpectedLoad(f)
	target = computeOpenTarget(c.placement.GetActiveCount(), f.getDemand(), c.load+c.expectedLoad)
	if target >= minBurstFactor*loadTarget || f.burst.isActive && target > loadTarget {
		f.burst.endTime = c.clock.Now() + burstDuration
	} else {
		target = 0
	}
	f.burst.isActive = c.clock.Now() < f.burst.endTime
	return target
}

// startGrowth makes new directories wait if over a quarter of the target is missing.
func (b *burstState) startGrowth(now time.Duration, openCount, target int) {
	if !b.isGrowing && now >= b.nextGrowthTime && 4*openCount < 3*target {
		b.isGrowing, b.growthDeadline = true, now+placement.MaxGrowthWait
	}
}

// updateGrowth ends the wait without the slowest sixteenth of the partitions.
func (b *burstState) updateGrowth(now time.Duration, openCount, target int) {
	switch {
	case !b.isGrowing:
	case openCount >= target-target/16:
		b.isGrowing = false
	case now >= b.growthDeadline:
		b.isGrowing, b.nextGrowthTime = false, now+openTargetHold
	}
}

// getBurstThreshold returns OpenPartitionList.BurstThreshold. It rises with the load, so that the directories of a running
// job do not wait for the managers.
func (c *controller) getBurstThreshold(f *fileSystem) uint32 {
	switch serverCount := c.placement.GetActiveCount(); {
	case c.state.GetClusterVersion() < schema.Version4:
		return 0
	case f.Record.Settings.OpenPartitions != 0 || f.openTarget >= serverCount,
		!f.burst.isActive && minBurstFactor*c.computeLoadTarget(f) > serverCount:
		return math.MaxUint32
	default:
		return uint32(min(max(placement.MinBurstClientCount, f.load/(burstLoadRatio*placement.DirectoryLoad)), math.MaxUint32))
	}
}

// getPublishedLoad returns the load of an open partition for the servers. In a burst, loads below the predicted mean count as
// equal, or all servers would prefer the same few partitions for all their directories.
func (f *fileSystem) getPublishedLoad(partitionID uint64) float32 {
	load := f.open[partitionID].getPlacementLoad()
	if f.burst.isActive {
		load = max(load, float32(f.getDemand())/float32(len(f.open)))
	}
	return load
}
