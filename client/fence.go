package client

import (
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// unfencedMutation is a mutation with an unknown outcome. It can apply until its partition has committed another one
// that declares its sequence finished.
type unfencedMutation struct {
	partitionID, parent uint64
	// maxSequence is an upper bound of its sequence.
	maxSequence uint64
	// isRelease is set for the release of the inode in parent.
	isRelease bool
}

func (s *fileSystemState) addUnfenced(number uint64, x *exchange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current, isRetained := s.retained[number]; isRetained {
		mutation := unfencedMutation{x.entry.PartitionId, x.owner, s.getSession(x.entry.PartitionId).lastSequence, x.mutation.Kind == pb.MutationKind_MUTATION_KIND_RELEASE_RETAINED}
		current.unfenced = append(slices.Clip(current.unfenced), mutation)
		s.retained[number] = current
	}
}

// listFenceParents returns, by partition id, one parent of the unfenced mutations of released inodes.
func listFenceParents(retained map[uint64]retention) map[uint64]uint64 {
	parents := map[uint64]uint64{}
	for _, current := range retained {
		if current.isReleasing {
			for _, mutation := range current.unfenced {
				parents[mutation.partitionID] = mutation.parent
			}
		}
	}
	return parents
}

// fenceMutations commits an empty mutation in the partition of parent, and forgets those that can no longer apply there.
func (o *operation) fenceMutations(parent uint64) {
	x := o.client.acquireExchange()
	defer o.client.releaseExchange(x)
	if x.setMutation(pb.MutationKind_MUTATION_KIND_RENEW_RETAINED, parent, ""); o.send(x, false) != nil {
		return
	}
	// A retry may state a higher sequence, and get the stored result of the first attempt.
	partitionID, lowestUnfinished := x.entry.PartitionId, x.session.LowestUnfinishedSequence
	if o.complete(x) != nil {
		return
	}
	if x.entry.PartitionId != partitionID { // After a redirect, lowestUnfinished is a sequence of another session.
		partitionID, lowestUnfinished = x.entry.PartitionId, 0
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for number, current := range o.retained {
		current.unfenced = slices.DeleteFunc(slices.Clone(current.unfenced), func(mutation unfencedMutation) bool {
			// A mutation that a stale route sent to another partition than that of its parent never applies.
			return mutation.partitionID == partitionID && mutation.maxSequence < lowestUnfinished || mutation.partitionID != partitionID && mutation.parent == parent
		})
		o.retained[number] = current
	}
}
