package transaction

import (
	"hash/maphash"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// maxLookups is the number of consecutive local inodes after which IsDirect stops looking up names.
	maxLookups = 16384
	// maxMutationKeys is the number of keys of a rename.
	maxMutationKeys = 4
)

// IsDirect predicts whether a mutation can be proposed without a plan and without a wait, which is right for almost all. A
// wrong "yes" costs one commit. It allocates nothing.
func (x *Executor) IsDirect(mutation *pb.Mutation) bool {
	var isLocal bool
	switch mutation.Kind {
	case pb.MutationKind_MUTATION_KIND_CREATE:
		isLocal = inode.TypeOf(mutation.Mode) != inode.TypeDirectory && !x.replica.IsFull()
	case pb.MutationKind_MUTATION_KIND_RMDIR:
	case pb.MutationKind_MUTATION_KIND_RENAME:
		isLocal = (mutation.NewParent == mutation.Inode || x.ownsInode(mutation.NewParent)) && !x.namesRemoteInode(mutation)
	case pb.MutationKind_MUTATION_KIND_UNLINK:
		isLocal = !x.namesRemoteInode(mutation)
	case pb.MutationKind_MUTATION_KIND_LINK:
		isLocal = x.ownsInode(mutation.TargetInode)
	default:
		isLocal = true
	}
	return isLocal && !x.isContended(mutation)
}

// IsRepeated reports whether an earlier request of session has left a ticket, which only Submit takes over.
func (x *Executor) IsRepeated(session *pb.Session) bool {
	return x.queues.isRetained(getMutationID(session))
}

// ObserveOutcome lets IsDirect learn from a command that it had predicted to be local.
func (x *Executor) ObserveOutcome(outcome *partition.Outcome) {
	if outcome.Disposition == partition.NeedsTransaction {
		x.lookupBudget.Store(maxLookups)
	}
}

// namesRemoteInode looks up the name only after a recent mutation has met a remote inode, since the lookup waits while an
// entry applies, and most partitions have no remote inodes but directories.
func (x *Executor) namesRemoteInode(mutation *pb.Mutation) bool {
	if x.lookupBudget.Load() <= 0 {
		return false
	}
	if number := x.findChild(mutation.Inode, mutation.Name); number == 0 || x.ownsInode(number) {
		x.lookupBudget.Add(-1)
		return false
	}
	x.lookupBudget.Store(maxLookups)
	return true
}

func (x *Executor) ownsInode(number uint64) bool {
	defer x.replica.UnlockState()
	return x.replica.LockState().Owns(number)
}

// findChild returns the inode of a local dentry regardless of intents, or zero.
func (x *Executor) findChild(parent uint64, name []byte) uint64 {
	if len(name) > inode.MaxNameLength {
		return 0
	}
	view := x.replica.LockState().NewView()
	defer x.replica.UnlockState()
	return view.GetTables().GetDentry(parent, name).Number
}

// isContended reports whether a transaction has claimed a key of mutation.
func (x *Executor) isContended(mutation *pb.Mutation) bool {
	var buffer [maxMutationKeys]key
	return x.queues.exclusiveQueueCount.Load() > 0 && x.queues.hasQueue(x.appendKeys(buffer[:0], mutation))
}

var nameSeed = maphash.MakeSeed()

func getDentryKey(parent uint64, name []byte) key {
	return key{inode: parent, nameHash: maphash.Bytes(nameSeed, name)}
}

// appendKeys appends the dentries and the inodes that a mutation changes, as far as this partition knows them. Its parent
// directories are not among them, since their changes commute.
func (x *Executor) appendKeys(keys []key, mutation *pb.Mutation) []key {
	appendInode := func(number uint64) {
		if number != 0 {
			keys = append(keys, key{inode: number})
		}
	}
	switch mutation.Kind {
	case pb.MutationKind_MUTATION_KIND_CREATE, pb.MutationKind_MUTATION_KIND_LINK:
		keys = append(keys, getDentryKey(mutation.Inode, mutation.Name))
		appendInode(mutation.TargetInode)
	case pb.MutationKind_MUTATION_KIND_RENAME:
		keys = append(keys, getDentryKey(mutation.NewParent, mutation.NewName))
		appendInode(x.findChild(mutation.NewParent, mutation.NewName))
		fallthrough
	case pb.MutationKind_MUTATION_KIND_UNLINK, pb.MutationKind_MUTATION_KIND_RMDIR:
		keys = append(keys, getDentryKey(mutation.Inode, mutation.Name))
		appendInode(x.findChild(mutation.Inode, mutation.Name))
	case pb.MutationKind_MUTATION_KIND_SET_ATTRIBUTES:
		if len(mutation.Name) > 0 {
			appendInode(x.findChild(mutation.Inode, mutation.Name))
			break
		}
		fallthrough
	case pb.MutationKind_MUTATION_KIND_SET_XATTR, pb.MutationKind_MUTATION_KIND_REMOVE_XATTR, pb.MutationKind_MUTATION_KIND_CHANGE_EXTENTS:
		appendInode(mutation.Inode)
	}
	return keys
}

// listLockedKeys returns the keys of every queue in which a prepare of steps must wait.
func listLockedKeys(steps []*pb.Step) (keys []key) {
	for _, step := range steps {
		keys = append(keys, key{inode: step.Inode}, key{inode: step.Inode, delaysOnlyPrepares: true})
		if step.Kind == pb.StepKind_STEP_KIND_CHECK_DENTRY {
			dentry := getDentryKey(step.Inode, step.Name)
			keys = append(keys, dentry, key{inode: dentry.inode, nameHash: dentry.nameHash, delaysOnlyPrepares: true})
		}
	}
	return keys
}

// listExclusiveKeys returns what steps need for themselves: their dentries, the inodes that they change or find empty, and the
// files that they read, since every write changes what was read of a file.
func listExclusiveKeys(steps []*pb.Step) (keys []key) {
	for _, step := range steps {
		switch step.Kind {
		case pb.StepKind_STEP_KIND_CHECK_DENTRY:
			keys = append(keys, getDentryKey(step.Inode, step.Name))
		case pb.StepKind_STEP_KIND_CHECK_INODE:
			if attributes := new(inode.Attributes); attributes.Decode(step.Attributes) == nil && !attributes.IsDirectory() {
				keys = append(keys, key{inode: step.Inode})
			}
		case pb.StepKind_STEP_KIND_RELINK_INODE, pb.StepKind_STEP_KIND_CHECK_EMPTY, pb.StepKind_STEP_KIND_CHECK_NOT_EMPTY:
			keys = append(keys, key{inode: step.Inode})
		}
	}
	return keys
}
