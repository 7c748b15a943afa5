package server

import (
	"slices"

	pb "github.com/mulberry-render-works/rangefs/proto"
)

// A recovery can restore a dentry that was removed, or lose the increment of a link count. Removing such a name would
// delete a file that has another. Either the dentry or the inode is then in the recovered partition, so only that
// partition defers removals, until the link counts are repaired. See journal/bug-recovery-duplicates-name.md.

const uncheckedRecoveryMessage = "the partition was recovered, and removes no name until 'rangefs partition recover' or 'rangefs fsck --link-orphans' has checked its file system"

func (r *replica) defersRemoval(mutation *pb.Mutation) bool {
	switch mutation.Kind {
	case pb.MutationKind_MUTATION_KIND_UNLINK, pb.MutationKind_MUTATION_KIND_RMDIR, pb.MutationKind_MUTATION_KIND_RENAME:
		return r.isRecoveryUnchecked.Load() && !mutation.RepairsSurplusName
	default:
		return false
	}
}

// defersPrepare relies on only a rename setting a dentry outside its coordinator's partition.
func (r *replica) defersPrepare(prepare *pb.Prepare) bool {
	return r.isRecoveryUnchecked.Load() && slices.ContainsFunc(prepare.GetSteps(), func(step *pb.Step) bool {
		return step.Kind == pb.StepKind_STEP_KIND_SET_DENTRY || step.Kind == pb.StepKind_STEP_KIND_RELINK_INODE && step.LinkDelta < 0
	})
}
