package multiraft

import (
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// An old disk may lack whole replicas, and changes of their members. The catch-up learns both from the managers.

// SetRecordedReplicas states the replicas that the managers place on this store. Call it while Store.NeedsCatchUp is true.
func (h *Host) SetRecordedReplicas(replicas []*pb.RecordedReplica) {
	byGroupID := make(map[uint64]*pb.RecordedReplica, len(replicas))
	for _, replica := range replicas {
		byGroupID[replica.PartitionId] = replica
	}
	h.recordedReplicas.Store(&byGroupID)
	h.wakeCatchUps()
}

// listMissingReplicas returns the group id of each recorded replica that neither exists nor was deleted.
func (h *Host) listMissingReplicas(recorded map[uint64]*pb.RecordedReplica) (groupIDs []uint64) {
	for groupID, replica := range recorded {
		if g := h.GetGroup(groupID); (g == nil || g.replicaID < replica.ReplicaId) && !h.store.IsReplicaDeleted(groupID, replica.ReplicaId) {
			groupIDs = append(groupIDs, groupID)
		}
	}
	return groupIDs
}

// mayHaveLaterSilentQuorum is hasSilentQuorum for a configuration that this replica has not applied.
func (g *Group) mayHaveLaterSilentQuorum() bool {
	if g.host.recordedReplicas.Load() == nil {
		return g.mayLackMemberChange()
	}
	voterIDs := g.listRecordedVoters()
	silentCount, lostCount := 0, 0
	for _, id := range voterIDs {
		switch m := g.getMember(id); {
		case g.isUnknownVoter(id) || m != nil && g.isLogEndAwaited(m):
			silentCount++
		case id == g.replicaID || m != nil && g.hasLostLog(m):
			lostCount++
		}
	}
	return silentCount > 0 && silentCount+lostCount > max(len(voterIDs)/2, 1)
}

func (g *Group) listRecordedVoters() []uint64 {
	if recorded := g.host.recordedReplicas.Load(); recorded != nil {
		return (*recorded)[g.id].GetVoterIds()
	}
	return nil
}

// isUnknownVoter reports whether a recorded voter is awaited although this replica does not know it as one.
func (g *Group) isUnknownVoter(replicaID uint64) bool {
	m := g.getMember(replicaID)
	return replicaID != g.replicaID && (m == nil || !m.isVoter()) && !g.host.isWaived(UnknownStoreID)
}

// mayLackMemberChange reports whether a voter has applied a later configuration, or the removal of one voter would
// make a quorum of this replica and those that have not answered.
func (g *Group) mayLackMemberChange() bool {
	silentCount := 1
	for _, m := range g.members {
		if m.reportedVersion > g.descriptor.ConfigurationVersion {
			return true
		}
		if m.isVoter() && m.logEnd == nil {
			silentCount++
		}
	}
	return silentCount > 1 && 2*silentCount >= countVoters(g.descriptor)
}
