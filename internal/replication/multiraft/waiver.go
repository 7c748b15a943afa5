package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/mulberry-render-works/rangefs/internal/replication/store"
)

// The catch-up after a reboot needs no answer if something else shows that the disk has lost no synced write: the
// assertion of an operator, or the record of a clean shutdown. Both are valid for this run only.

// UnknownStoreID stands for a voter that the managers have recorded, and that the replica does not know as one.
const UnknownStoreID = 0

// WaiveAnswers makes the catch-up ignore the replicas on storeIDs, and voters that it does not know. It replaces the
// argument of an earlier call, and takes over the slice.
func (h *Host) WaiveAnswers(storeIDs []uint64) {
	h.waivedStoreIDs.Store(&storeIDs)
	h.wakeCatchUps()
}

// EndCatchUp makes every replica skip its catch-up.
func (h *Host) EndCatchUp() {
	h.isDiskCurrent.Store(true)
	h.wakeCatchUps()
}

func (h *Host) wakeCatchUps() {
	h.postToGroups(slices.DeleteFunc(h.Groups(), func(g *Group) bool { return !g.needsCatchUp.Load() }), eventPeerChange)
}

func (h *Host) isWaived(storeID uint64) bool {
	waived := h.waivedStoreIDs.Load()
	return waived != nil && (storeID == UnknownStoreID || slices.Contains(*waived, storeID))
}

// ListAwaitedStores returns the stores that keep this replica from voting after a reboot: they have not stated where their
// logs end, or have a longer log and do not lead. While the replica loads, those are all other voters. It does not block.
func (g *Group) ListAwaitedStores() []uint64 {
	if !g.needsCatchUp.Load() {
		return nil
	}
	var storeIDs []uint64
	if published := g.awaitedStoreIDs.Load(); published != nil {
		storeIDs = slices.Clone(*published)
	} else {
		storeIDs = ListOtherVoterStores(g.replica)
	}
	return slices.DeleteFunc(storeIDs, g.host.isWaived)
}

// ListOtherVoterStores returns the stores of the other voters in the stored descriptor of replica.
func ListOtherVoterStores(replica *store.Replica) (storeIDs []uint64) {
	for _, m := range replica.Descriptor().GetMembers() {
		if !m.IsLearner && m.ReplicaId != replica.ReplicaID() {
			storeIDs = append(storeIDs, m.StoreId)
		}
	}
	return storeIDs
}

func (g *Group) publishAwaitedStores() {
	var storeIDs []uint64
	hasSilentQuorum, logEnd := g.hasSilentQuorum(), g.getLogEnd()
	for _, m := range g.members {
		isAhead := m.logEnd != nil && g.canReportLogEnd(m) && logEnd.isBefore(*m.logEnd)
		if hasSilentQuorum && g.isLogEndAwaited(m) || isAhead && g.leaderID == raft.None {
			storeIDs = append(storeIDs, m.peer.storeID)
		}
	}
	if hasSilentQuorum && slices.ContainsFunc(g.listRecordedVoters(), g.isUnknownVoter) {
		storeIDs = append(storeIDs, UnknownStoreID)
	}
	g.awaitedStoreIDs.Store(&storeIDs)
}
