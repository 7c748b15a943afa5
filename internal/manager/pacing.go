package manager

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// A creation makes servers connect to new peers, which some networks do slowly. The count of creations in flight
// is therefore a congestion window. See journal/creation-pacing.md.
const (
	// The smallest window is minCreationWindow, or one creation per serversPerCreation servers if that is more.
	minCreationWindow  = 64
	serversPerCreation = 8
	// maxCreatingPerServer bounds the window, and the creations that are exempt from it.
	maxCreatingPerServer = 32
	// slowCreationThreshold is the time from dispatch to a leader above which a creation signals congestion.
	slowCreationThreshold = 750 * time.Millisecond
)

// creationWindow doubles with each round of fast creations, and halves with each round that has a slow one.
type creationWindow struct {
	// size counts only if it exceeds the minimum.
	size int
	// decreaseTime is that of the last decrease. The creations that were dispatched before it cause no other.
	decreaseTime time.Duration
	// successTime and successDuration are those of the slowest creation that got a leader within creationTimeout.
	successTime, successDuration time.Duration
	// blocked holds the file systems that wait for a slot in the window.
	blocked map[uint64]*fileSystem
}

func (c *controller) getCreationWindow() int {
	return min(max(c.window.size, minCreationWindow, c.liveServerCount/serversPerCreation), maxCreatingPerServer*c.liveServerCount)
}

// observeCreation adjusts the window. It is called for a dispatched creation when that gets a leader, and at each
// tick before.
func (c *controller) observeCreation(p *partition) {
	now := c.clock.Now()
	if p.hasLeader() && p.stepTime != 0 && (now-p.stepTime > c.window.successDuration || now-c.window.successTime >= creationTimeout) {
		c.window.successTime, c.window.successDuration = now, now-p.stepTime
	}
	switch {
	case p.stepTime <= c.window.decreaseTime:
	case now-p.stepTime > slowCreationThreshold:
		c.window.size, c.window.decreaseTime = c.getCreationWindow()/2, now
	case p.hasLeader() && len(c.window.blocked) > 0:
		c.window.size = c.getCreationWindow() + 1
	}
}

// limitCreations returns how many of count partitions f may start now. P5 does not depend on the window: a file
// system without a usable partition, or whose tail lacks a successor, may always start one. A file system without
// requests leaves half of the window to the others.
func (c *controller) limitCreations(f *fileSystem, count int, isUrgent bool, plan *reservations) int {
	inFlightCount, window := c.creatingCount+plan.creationCount, c.getCreationWindow()
	if f.getDemand() == 0 {
		window /= 2
	}
	allowed := min(count, window-inFlightCount)
	if isUrgent && inFlightCount < maxCreatingPerServer*c.liveServerCount {
		allowed = max(allowed, 1)
	}
	if allowed < count {
		c.window.blocked[f.Record.Id] = f
	}
	return allowed
}

// unblockFileSystems waits for slots for several creations, so that one commit starts them all.
func (c *controller) unblockFileSystems(isTick bool) {
	if len(c.window.blocked) == 0 && c.creatingCount == 0 {
		c.window.size = 0
	}
	for _, f := range c.window.blocked {
		if isTick || c.creatingCount <= c.getCreationWindow()/4 || f.getDemand() > 0 && c.creatingCount <= c.getCreationWindow()/2 {
			c.markFileSystem(f)
		}
	}
}

// takeChangedFileSystems returns the changed file systems in the order in which they get slots in the window: those
// with the most requests per usable partition, and then those with the fewest usable partitions.
func (c *controller) takeChangedFileSystems() []*fileSystem {
	changed := slices.SortedFunc(maps.Values(c.changedFileSystems), func(a, b *fileSystem) int {
		return cmp.Or(cmp.Compare(b.getDemand()*int64(1+a.countUsable()), a.getDemand()*int64(1+b.countUsable())), cmp.Compare(a.countUsable(), b.countUsable()))
	})
	clear(c.changedFileSystems)
	for _, f := range changed {
		delete(c.window.blocked, f.Record.Id)
	}
	return changed
}

// countUsable counts the partitions that have capacity, or are likely to soon.
func (f *fileSystem) countUsable() int {
	return len(f.classes[classFresh]) + len(f.classes[classExpected])
}
