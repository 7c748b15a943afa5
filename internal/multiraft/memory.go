package multiraft

import (
	"slices"

	pb "github.com/mulberry-render-works/rangefs/proto"
)

// SetMemoryExhausted sets a flag that the heartbeats carry to the peers. See Group.IsMemoryExhausted.
func (h *Host) SetMemoryExhausted(isExhausted bool) { h.isMemoryExhausted.Store(isExhausted) }

// IsMemoryExhausted reports whether the host of this replica, or of another live one, has set that flag.
func (g *Group) IsMemoryExhausted() bool {
	storeIDs := g.host.exhaustedPeers.Load()
	return g.host.isMemoryExhausted.Load() || storeIDs != nil &&
		slices.ContainsFunc(g.Status().Descriptor.GetMembers(), func(member *pb.GroupMember) bool { return slices.Contains(*storeIDs, member.StoreId) })
}

func (h *Host) publishExhaustedPeers(peers []*peer) {
	var storeIDs []uint64
	for _, p := range peers {
		if p.isMemoryExhausted.Load() && p.isLive() {
			storeIDs = append(storeIDs, p.storeID)
		}
	}
	if storeIDs == nil {
		h.exhaustedPeers.Store(nil)
	} else {
		h.exhaustedPeers.Store(new(storeIDs))
	}
}
