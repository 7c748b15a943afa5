package multiraft

import (
	"slices"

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
	h.postToGroups(slices.DeleteFunc(h.Groups(), func(g *Group) bool { return !g.needsCatchUp.Load() }), eventPeerChange)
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
	recorded := g.host.recordedReplicas.Load()
	if recorded == nil {
		return g.mayLackMemberChange()
	}
	voterIDs := (*recorded)[g.id].GetVoterIds()
	silentCount := 0 // It includes this replica, and the voters that it does not know.
	for _, id := range voterIDs {
		if m := g.getMember(id); m == nil || !m.isVoter() || g.isLogEndAwaited(m) {
			silentCount++
		}
	}
	return silentCount > max(len(voterIDs)/2, 1)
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
