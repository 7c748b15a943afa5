package simulation

import (
	"fmt"
	"slices"
	"sync"

	"github.com/mulberry-render-works/rangefs/internal/protocol/route"
)

const firstFileSystemID = 1

type inodeRange struct{ partitionID, start, end uint64 }

// routeChecker checks every route version that any manager applies, replays included.
type routeChecker struct {
	mutex sync.Mutex
	// versions holds the ranges of the workload's file system, by route version.
	versions map[uint64][]inodeRange
	latest   *route.Table
	problems []string
	// capped receives a value at each cap, if a fault waits for one.
	capped chan struct{}
}

func (c *routeChecker) observeRoute(fileSystemID uint64, table *route.Table) {
	version := table.Version()
	if version == 0 || fileSystemID != firstFileSystemID {
		return
	}
	var ranges []inodeRange
	for _, entry := range table.Entries() {
		ranges = append(ranges, inodeRange{entry.PartitionId, entry.Start, entry.End})
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	addProblem := func(description string) {
		c.problems = append(c.problems, fmt.Sprintf("route version %d %s: %v, after %v", version, description, ranges, c.versions[c.latest.Version()]))
	}
	if known, isKnown := c.versions[version]; isKnown {
		if !slices.Equal(known, ranges) {
			addProblem(fmt.Sprintf("was %v before", known))
		}
		return
	}
	previous := c.versions[c.latest.Version()]
	switch {
	case version != c.latest.Version()+1:
		addProblem("does not follow the highest version")
	case !isContiguous(ranges):
		addProblem("does not give each inode number exactly one partition")
	case !isExtension(previous, ranges):
		addProblem("changes a range other than by capping the tail")
	}
	c.versions[version], c.latest = ranges, table
	if len(ranges) > len(previous) {
		select {
		case c.capped <- struct{}{}:
		default:
		}
	}
}

func isContiguous(ranges []inodeRange) bool {
	next, partitions := uint64(1), map[uint64]bool{}
	for _, current := range ranges {
		if next == 0 || current.start != next || current.end != 0 && current.end <= current.start || partitions[current.partitionID] {
			return false
		}
		next, partitions[current.partitionID] = current.end, true
	}
	return next == 0
}

func isExtension(previous, next []inodeRange) bool {
	for index, old := range previous {
		if index >= len(next) || next[index].partitionID != old.partitionID || old.end != 0 && next[index].end != old.end {
			return false
		}
	}
	return true
}
