package multiraft

import (
	pb "github.com/mulberry-render-works/rangefs/proto"
)

// CountRecoveries returns how often ForceMembers has been applied to the group of descriptor.
func CountRecoveries(descriptor *pb.GroupDescriptor) uint64 {
	return descriptor.GetConfigurationVersion() / forcedIncrement
}

// MayBeDiscarded reports whether the replica does not campaign because ForceMembers may have excluded it while this
// process was stopped, paused or cut off. A leader or a candidate of the group ends that state, as ConfirmMembership does.
func (g *Group) MayBeDiscarded() bool { return g.mayBeDiscarded.Load() }

// ConfirmMembership lets the replica campaign, from its next tick.
func (g *Group) ConfirmMembership() { g.mayBeDiscarded.Store(false) }

// GetNextRecoveryVersion returns the lowest configuration version that counts one recovery more than descriptor.
func GetNextRecoveryVersion(descriptor *pb.GroupDescriptor) uint64 {
	return (CountRecoveries(descriptor) + 1) * forcedIncrement
}
