package namespace

import (
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// planRestore implements Mutation.TrashSequence. The inode may be in the trash, be retained, or have other links. A directory
// in the trash is empty, so no cycle can form.
func (p *Planner) planRestore() syscall.Errno {
	operation := &p.operation
	removed := p.view.GetTrashEntry(operation.Inode, operation.TrashSequence)
	if removed.GetInode() != operation.TargetInode || removed.IsRestored || !mayRestore(operation.Caller, removed) {
		return syscall.ENOENT
	}
	unused, errno := p.findUnusedEntry()
	if errno != 0 {
		return errno
	}
	target := inode.Reference{Number: removed.Inode, Type: inode.Type(removed.Type)}
	attributes, found := p.view.GetInode(target.Number)
	if !found {
		growth := p.getCreationGrowth(p.view.GetTrashedSize(target.Number))
		errno = getFirstErrno(p.view.CheckRestorable(target.Number), p.view.CheckQuotas(unused.parentNumber, growth))
	} else {
		errno = getFirstErrno(
			errnoUnless(!attributes.IsDirectory(), syscall.ENOENT), // A recovery has undone its deletion.
			errnoUnless(attributes.LinkCount < inode.MaxLinkCount, syscall.EMLINK))
	}
	isVersion4 := operation.Version >= pb.CommandVersion_COMMAND_VERSION_4
	if errno == 0 && isVersion4 && found && attributes.LinkCount == 0 { // A retained inode counts in no directory.
		errno = p.view.CheckQuotas(unused.parentNumber, p.getCreationGrowth(attributes.Size))
	}
	if errno != 0 {
		return errno
	}
	p.restoreInode(target, unused.parentNumber).LeavesTrash = isVersion4 && !found
	p.setDentry(unused.parentNumber, unused.name, target).TrashSequence = removed.Sequence
	touch := p.touchDirectory(unused.parentNumber, countSubdirectory(target.Type))
	if touch.KeepsModifyTime = operation.KeepsDirectoryTime; operation.RestoresDirectoryTime {
		touch.RestoredModifyTime = &removed.DirectoryModifyTime
	}
	return 0
}

// restoreInode gives an inode, which may be in the trash, the link of a name in parent.
func (p *Planner) restoreInode(target inode.Reference, parent uint64) *pb.Step {
	relink := p.setParents(p.addStep(pb.StepKind_STEP_KIND_RELINK_INODE, target.Number), parent, 0)
	if relink.RestoresInode, relink.LinkDelta = true, 1; target.Type == inode.TypeDirectory {
		relink.Child, relink.LinkDelta = parent, emptyDirectoryLinkCount
	}
	return relink
}
