package multiraft

import (
	pb "github.com/mulberry-render-works/rangefs/proto"
)

// CountRecoveries returns how often ForceMembers has been applied to the group of descriptor.
func CountRecoveries(descriptor *pb.GroupDescriptor) uint64 {
	return descriptor.GetConfigurationVersion() / forcedIncrement
}
