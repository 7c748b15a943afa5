package namespace

import (
	"bytes"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// planSurplusNameRepair implements Mutation.RepairsSurplusName. It never lowers the link count of the target, nor
// removes its last name.
func (p *Planner) planSurplusNameRepair() syscall.Errno {
	operation := &p.operation
	isLink := operation.Kind == pb.MutationKind_MUTATION_KIND_LINK
	surplus, errno := p.findEntry(operation.Inode, operation.Name)
	if errno = getFirstErrno(errnoUnless(isRoot(operation.Caller), syscall.EPERM), errno,
		errnoUnless(surplus.exists() && surplus.target.Number == operation.TargetInode, syscall.EAGAIN),
		errnoUnless(surplus.isDirectory() || isLink, syscall.EINVAL)); errno != 0 {
		return errno
	}
	target, found := p.view.GetInode(operation.TargetInode)
	switch {
	case !found && isLink && p.view.CheckRestorable(operation.TargetInode) != syscall.ENOENT:
		p.restoreInode(surplus.target, surplus.parentNumber) // Otherwise a later restore would give it one link and two names.
		return 0
	case !found:
		return syscall.ENOENT
	case surplus.isDirectory() && isLink:
		return p.repairParent(&surplus)
	case surplus.isDirectory():
		return p.removeSurplusName(&surplus, target.Parent)
	case target.ChangeTime != operation.OrphanChangeTime:
		return syscall.EAGAIN
	}
	p.addStep(pb.StepKind_STEP_KIND_RELINK_INODE, operation.TargetInode).LinkDelta = 1
	return errnoUnless(target.LinkCount < inode.MaxLinkCount, syscall.EMLINK)
}

// repairParent points the parent pointer of a directory at the directory that has its dentry, unless that gives a cycle.
func (p *Planner) repairParent(directory *entry) syscall.Errno {
	if p.isAncestorBelow(directory.target.Number, directory.parentNumber, inode.Root) {
		return syscall.EAGAIN
	}
	p.addStep(pb.StepKind_STEP_KIND_RELINK_INODE, directory.target.Number).Child = directory.parentNumber
	return 0
}

// removeSurplusName requires that the directory has another name in keptParent, which does not lie below it.
func (p *Planner) removeSurplusName(surplus *entry, keptParent uint64) syscall.Errno {
	keptName := p.operation.TargetName
	if keptParent == surplus.parentNumber && bytes.Equal(keptName, surplus.name) ||
		p.view.GetDentry(keptParent, keptName) != surplus.target || p.isAncestor(surplus, keptParent) {
		return syscall.EAGAIN
	}
	p.setDentry(surplus.parentNumber, surplus.name, inode.Reference{})
	p.touchDirectory(surplus.parentNumber, -1)
	return 0
}
