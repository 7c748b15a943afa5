package server

import (
	"github.com/mulberry-render-works/rangefs/internal/schema"
	pb "github.com/mulberry-render-works/rangefs/proto"
)

// setVersionedFields sets the fields of command that a replica of an earlier cluster version would refuse.
func (s *server) setVersionedFields(command *pb.PartitionCommand) {
	if s.node.GetClusterVersion() < schema.Version2 {
		return
	}
	command.RenewsFullSession = command.Mutation.GetKind() == pb.MutationKind_MUTATION_KIND_RENEW_RETAINED
	command.KeepsLaterTimes = command.Decision != nil || command.Resolve != nil
}
