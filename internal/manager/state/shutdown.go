package state

import (
	"fmt"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// claimShutdown keeps the first claim of each clean shutdown, and forgets those of earlier ones.
func (s *State) claimShutdown(claim *pb.ShutdownClaim) error {
	if s.Servers[claim.GetStoreId()] == nil {
		return fmt.Errorf("store %d %w", claim.GetStoreId(), ErrNotFound)
	}
	if claim.Sequence > s.ShutdownClaims[claim.StoreId].GetSequence() {
		s.ShutdownClaims[claim.StoreId] = claim
	}
	return nil
}
