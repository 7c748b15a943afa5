package multiraft

import (
	"fmt"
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

// SetAvailableMemory bounds the bytes of the snapshots that learners install until the next call. Voters are
// exempt, since their groups may need them for a majority. Without a call there is no bound.
func (h *Host) SetAvailableMemory(byteCount int64) { h.availableMemory.Store(byteCount) }

// checkSnapshotSize is called before a transfer, to which it applies the size of the last refused snapshot.
func (g *Group) checkSnapshotSize(descriptor *pb.GroupDescriptor) error {
	size, available := g.refusedSnapshotSize.Load(), g.host.availableMemory.Load()
	if size > available && findMemberByStore(descriptor, g.host.storeID).IsLearner {
		return fmt.Errorf("a snapshot of %d bytes exceeds the %d bytes that the memory limit leaves", size, available)
	}
	return nil
}

// reserveSnapshotMemory is called between the transfer of a snapshot of size bytes and its installation.
func (g *Group) reserveSnapshotMemory(descriptor *pb.GroupDescriptor, size int64) error {
	g.refusedSnapshotSize.Store(size)
	if err := g.checkSnapshotSize(descriptor); err != nil {
		g.host.logger.Warn("refused a new replica", "group", g.id, "error", err)
		return err
	}
	g.refusedSnapshotSize.Store(0)
	g.host.availableMemory.Add(-size)
	return nil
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
