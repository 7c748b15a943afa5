package multiraft

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// A joint configuration replaces one voter of an odd count with another. The voters that stay are then a quorum whenever
// they were one before. Every majority of all voters is a quorum too, so readQuorum and IsConfigurationDurable count those.

// IsQuorum reports whether the voters of descriptor for which accept is true can commit an entry.
func IsQuorum(descriptor *pb.GroupDescriptor, accept func(voter *pb.GroupMember) bool) bool {
	var oldMargin, newMargin int
	for _, m := range descriptor.Members {
		if m.IsLearner {
			continue
		}
		weight := -1
		if accept(m) {
			weight = 1
		}
		if !m.IsIncoming {
			oldMargin += weight
		}
		if !m.IsOutgoing {
			newMargin += weight
		}
	}
	return oldMargin > 0 && newMargin > 0
}

// FindOutgoingVoter returns the voter whose removal ends the joint configuration of descriptor, or nil if it has none.
func FindOutgoingVoter(descriptor *pb.GroupDescriptor) *pb.GroupMember {
	if index := slices.IndexFunc(descriptor.Members, (*pb.GroupMember).GetIsOutgoing); index >= 0 {
		return descriptor.Members[index]
	}
	return nil
}

func validateJointConfiguration(descriptor *pb.GroupDescriptor) error {
	marked := slices.DeleteFunc(slices.Clone(descriptor.Members), func(m *pb.GroupMember) bool { return !m.IsIncoming && !m.IsOutgoing })
	isInvalid := func(m *pb.GroupMember) bool { return m.IsLearner || m.IsIncoming == m.IsOutgoing }
	if len(marked) == 0 || len(marked) == 2 && marked[0].IsIncoming != marked[1].IsIncoming &&
		!slices.ContainsFunc(marked, isInvalid) && countVoters(descriptor)%2 == 0 {
		return nil
	}
	return fmt.Errorf("the joint configuration of group %d needs one incoming and one outgoing voter among an even count", descriptor.GroupId)
}

func (g *Group) enterJointConfiguration(next *pb.GroupDescriptor) {
	incoming := next.Members[slices.IndexFunc(next.Members, (*pb.GroupMember).GetIsIncoming)]
	g.raw.ApplyConfChange(&raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Changes: []*raftpb.ConfChangeSingle{
		{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &incoming.ReplicaId},
		{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &FindOutgoingVoter(next).ReplicaId},
	}})
}

// leaveJointConfiguration removes the outgoing voter, if any, from the library, and returns the members that the library has then.
func (g *Group) leaveJointConfiguration() *pb.GroupDescriptor {
	if FindOutgoingVoter(g.descriptor) == nil {
		return g.descriptor
	}
	g.raw.ApplyConfChange(&raftpb.ConfChangeV2{})
	return &pb.GroupDescriptor{Members: slices.DeleteFunc(slices.Clone(g.descriptor.Members), (*pb.GroupMember).GetIsOutgoing)}
}
