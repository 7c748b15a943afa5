package multiraft

import (
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// CountRecoveries returns how often ForceMembers has been applied to the group of descriptor.
func CountRecoveries(descriptor *pb.GroupDescriptor) uint64 {
	return descriptor.GetConfigurationVersion() / forcedIncrement
}

// MayBeDiscarded reports whether the replica does not campaign because ForceMembers may have excluded it while this
// process was stopped. A leader or a candidate of the group ends that state, as ConfirmMembership does.
func (g *Group) MayBeDiscarded() bool { return g.mayBeDiscarded.Load() }

// ConfirmMembership lets the replica campaign, from its next tick.
func (g *Group) ConfirmMembership() { g.mayBeDiscarded.Store(false) }

// GetLatestDescriptor returns the stored descriptor if that of Status is earlier, as it is until the log has been replayed.
func (g *Group) GetLatestDescriptor() *pb.GroupDescriptor {
	stored, applied := g.replica.Descriptor(), g.Status().Descriptor
	if stored.GetConfigurationVersion() > applied.GetConfigurationVersion() {
		return stored
	}
	return applied
}

// RulesOutRecovery reports whether this store can attest that member, its replica, has not continued without the replica
// that asks. A deleted replica may have been the survivor. A later configuration may contain a survivor that the asking
// replica does not know, so it must be confirmed first.
func (h *Host) RulesOutRecovery(member *pb.QueriedMember) bool {
	replica := h.store.GetReplica(member.GroupId)
	if replica == nil || replica.ReplicaID() != member.ReplicaId {
		return !h.store.IsReplicaDeleted(member.GroupId, member.ReplicaId)
	}
	version, isConfirmed := replica.Descriptor().GetConfigurationVersion(), false
	if g := h.GetGroup(member.GroupId); g != nil {
		isConfirmed = !h.IsLoading() && !g.MayBeDiscarded()
		version = g.GetLatestDescriptor().GetConfigurationVersion()
	}
	return version <= member.ConfigurationVersion || isConfirmed && version/forcedIncrement == member.ConfigurationVersion/forcedIncrement
}

// GetNextRecoveryVersion returns the lowest configuration version that counts one recovery more than descriptor.
func GetNextRecoveryVersion(descriptor *pb.GroupDescriptor) uint64 {
	return (CountRecoveries(descriptor) + 1) * forcedIncrement
}
