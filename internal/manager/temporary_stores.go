package manager

import (
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// listTemporaryStores returns the stores that have replaced one without which a partition has no majority. Their
// servers may have started on the wrong directory, and then lose these stores when they return to the right one.
func (c *controller) listTemporaryStores() (storeIDs []uint64) {
	isOnCurrentStore := func(_ *partition, member *pb.GroupMember) bool { return c.servers[member.StoreId].IsCurrent() }
	for _, s := range c.servers {
		if s.IsCurrent() || c.state.ServersByName[s.Record.Name] == nil {
			continue
		}
		for id := range s.Partitions {
			p := c.partitions[id]
			if p.isCreating() {
				continue
			}
			if currentCount, voterCount := p.countVoters(0, isOnCurrentStore); currentCount <= voterCount/2 {
				storeIDs = append(storeIDs, c.state.ServersByName[s.Record.Name].Record.StoreId)
				break
			}
		}
	}
	slices.Sort(storeIDs)
	return slices.Compact(storeIDs)
}

// countVotersOn counts the voters of p that are on one of storeIDs.
func (p *partition) countVotersOn(storeIDs []uint64) (matchCount, voterCount int) {
	return p.countVoters(0, func(_ *partition, member *pb.GroupMember) bool { return slices.Contains(storeIDs, member.StoreId) })
}

// listTemporaryMoveTargets returns the temporary stores, if one more voter there could give them a majority of p.
func (c *controller) listTemporaryMoveTargets(p *partition) []uint64 {
	storeIDs := c.listTemporaryStores()
	if temporaryCount, voterCount := p.countVotersOn(storeIDs); temporaryCount < max((voterCount-1)/2, 1) {
		return nil
	}
	return storeIDs
}

// listExcludedGrowthTargets returns all temporary stores but one. A file system that is created on them is exempt, so that
// a backup can be loaded after a real loss.
func (c *controller) listExcludedGrowthTargets(f *fileSystem) []uint64 {
	storeIDs := c.listTemporaryStores()
	if len(storeIDs) == 0 || f.Route == nil || f.IsLoading() {
		return nil
	}
	if temporaryCount, voterCount := c.partitions[f.Route.Lookup(inode.Root).PartitionId].countVotersOn(storeIDs); temporaryCount > voterCount/2 {
		return nil
	}
	return storeIDs[1:]
}
