package state

import (
	"fmt"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// updateFences raises the version even if it replaces nothing, which voids every update that is still in flight.
// The versions after a rebuild are above all earlier ones.
func (s *State) updateFences(update *pb.FenceSet) error {
	if s.Servers[update.GetStoreId()] == nil {
		return fmt.Errorf("store %d %w", update.GetStoreId(), ErrNotFound)
	}
	current := s.FenceSets[update.StoreId]
	next := &pb.FenceSet{StoreId: update.StoreId, Version: max(current.GetVersion(), s.Counters.TermOffset) + 1, Fences: current.GetFences()}
	if current != nil && update.Version == current.Version {
		next.Fences = update.Fences
	}
	s.FenceSets[update.StoreId] = next
	return nil
}

// ListIncomingFences returns the fences against storeID. PeerStoreId names the store that has each.
func (s *State) ListIncomingFences(storeID uint64) (fences []*pb.PeerFence) {
	for _, set := range s.FenceSets {
		for _, fence := range set.Fences {
			if fence.PeerStoreId == storeID {
				fences = append(fences, &pb.PeerFence{PeerStoreId: set.StoreId, Groups: fence.Groups})
			}
		}
	}
	return fences
}
