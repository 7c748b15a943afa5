package namespace

import (
	"bytes"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

// Rules are the behaviours that version 2 of the log has added to a mutation. The zero value gives those of version 1.
type Rules struct {
	// RemovesDanglingName lets an unlink or rmdir remove a name whose inode a recovery has lost.
	RemovesDanglingName bool
	// IgnoresQuota exempts a creation from the inode quota.
	IgnoresQuota bool
	// KeepsChangeTime leaves the change time as it is when an extended attribute is set.
	KeepsChangeTime bool
	// TracksContents makes a change of the size or the layout maintain inode.ExtendedXattr and inode.OutdatedLayoutXattr.
	TracksContents bool
	// MaxXattrBytes bounds the sum of the extended attribute values of an inode, unless it is zero.
	MaxXattrBytes int
}

// GetRules returns the rules of a mutation from version 2 on.
func GetRules(mutation *pb.Mutation, caller *pb.Credentials) (rules Rules) {
	switch mutation.GetKind() {
	case pb.MutationKind_MUTATION_KIND_UNLINK, pb.MutationKind_MUTATION_KIND_RMDIR:
		rules.RemovesDanglingName = true
	case pb.MutationKind_MUTATION_KIND_CREATE:
		rules.IgnoresQuota = mutation.Inode == inode.Root && string(mutation.Name) == inode.OrphanDirectoryName &&
			inode.TypeOf(mutation.Mode) == inode.TypeDirectory && isRoot(caller)
	case pb.MutationKind_MUTATION_KIND_SET_XATTR:
		rules.MaxXattrBytes = inode.MaxXattrBytes
		if mutation.Inode == inode.Root && bytes.HasPrefix(mutation.Name, []byte("trusted.rangefs.")) {
			rules.MaxXattrBytes *= 2 // Users' attributes must leave space for the records of mounts, dump and load.
		}
		rules.KeepsChangeTime = string(mutation.Name) == inode.ClaimXattr || string(mutation.Name) == inode.ClockXattr
	case pb.MutationKind_MUTATION_KIND_SET_ATTRIBUTES:
		rules.TracksContents = hasField(mutation.Change, contentFields)
	}
	return rules
}

// GetOperand returns the new parent of a rename, the target of a link, or zero.
func GetOperand(mutation *pb.Mutation) uint64 {
	if mutation.Kind == pb.MutationKind_MUTATION_KIND_LINK {
		return mutation.TargetInode
	}
	return mutation.NewParent
}

// GetRequiredVersion returns the cluster version below which a replica would refuse or misread the mutation.
func GetRequiredVersion(mutation *pb.Mutation) schema.Version {
	if needsVersion3(mutation) {
		return schema.Version3
	}
	return schema.Version1
}

func needsVersion3(mutation *pb.Mutation) bool {
	return mutation.Kind >= pb.MutationKind_MUTATION_KIND_CHANGE_EXTENTS || mutation.Generation|mutation.OperandGeneration != 0 || mutation.ExtentChange != nil ||
		mutation.ContentsControl != nil || mutation.SnapshotControl != nil || mutation.LockSet != nil ||
		mutation.Quota != nil || mutation.TrashSequence != 0 || mutation.RestoresDirectoryTime || mutation.KeepsDirectoryTime || hasField(mutation.Change, pb.AttributeField_ATTRIBUTE_FIELD_EXTENTS)
}
