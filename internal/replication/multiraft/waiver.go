package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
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

// EndCatchUp makes every replica skip its catch-up in this run. Later runs skip it only in the groups for which
// isAcceptedByQuorum has been true. A counter is no substitute, since a copy of the store may have run on another machine.
func (h *Host) EndCatchUp() {
	h.isDiskCurrent.Store(true)
	h.wakeCatchUps()
}

// isAcceptedByQuorum reports whether the voters that are connected to this run form a quorum with it. It does not block.
//
// An earlier run from the same clean shutdown may have voted without a claim. Each quorum then has a witness of that run,
// which refuses this one by its start sequence. It would accept a later run, whose sequence has grown.
func (g *Group) isAcceptedByQuorum() bool {
	h := g.host
	descriptor := g.GetLatestDescriptor()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return IsQuorum(descriptor, func(voter *pb.GroupMember) bool {
		p := h.peers[voter.StoreId]
		return voter.StoreId == h.storeID || p != nil && p.isLive()
	})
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
