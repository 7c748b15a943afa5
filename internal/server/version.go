package server

import (
	"bytes"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

// setVersionedFields sets or clears the fields of command that a replica of an earlier cluster version would refuse.
func (s *server) setVersionedFields(command *pb.PartitionCommand) {
	if s.node.GetClusterVersion() < schema.Version2 {
		if mutation := command.Mutation; mutation != nil {
			mutation.Condition, mutation.TargetParent, mutation.TargetName = nil, 0, nil
			mutation.RemovesDanglingName, mutation.ProtectedInodes = false, nil
			mutation.ExpectedRemovedInode, mutation.KeepsChangeTime, mutation.IgnoresQuota = 0, false, false
			if mutation.Change != nil {
				mutation.Change.ExpectedChangeTime, mutation.Change.ExpectedModifyTime = 0, 0
			}
		}
		return
	}
	if kind := command.Mutation.GetKind(); kind == pb.MutationKind_MUTATION_KIND_UNLINK || kind == pb.MutationKind_MUTATION_KIND_RMDIR {
		command.Mutation.RemovesDanglingName = true
	}
	if mutation := command.Mutation; mutation.GetKind() == pb.MutationKind_MUTATION_KIND_CREATE {
		mutation.IgnoresQuota = mutation.Inode == inode.Root && string(mutation.Name) == inode.OrphanDirectoryName &&
			inode.TypeOf(mutation.Mode) == inode.TypeDirectory && command.Credentials.GetUid() == 0
	}
	command.RenewsFullSession = command.Mutation.GetKind() == pb.MutationKind_MUTATION_KIND_RENEW_RETAINED
	if command.Mutation.GetKind() == pb.MutationKind_MUTATION_KIND_SET_XATTR {
		command.MaxXattrBytes = inode.MaxXattrBytes
		if command.Mutation.Inode == inode.Root && bytes.HasPrefix(command.Mutation.Name, []byte("trusted.rangefs.")) {
			command.MaxXattrBytes *= 2 // Users' attributes must leave space for the records of mounts, dump and load.
		}
		command.Mutation.KeepsChangeTime = string(command.Mutation.Name) == inode.ClaimXattr || string(command.Mutation.Name) == inode.ClockXattr
	}
	command.TracksContents = command.Mutation.GetKind() == pb.MutationKind_MUTATION_KIND_SET_ATTRIBUTES &&
		command.Mutation.GetChange().GetFields()&uint32(pb.AttributeField_ATTRIBUTE_FIELD_SIZE|pb.AttributeField_ATTRIBUTE_FIELD_LAYOUT) != 0
	command.KeepsLaterTimes = command.Decision != nil || command.Resolve != nil
}
