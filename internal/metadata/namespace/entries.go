package namespace

import (
	"slices"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// The rules of this file and of rename.go test their conditions in the order of Linux, so that a call with
// several faults fails with the same errno.

const emptyDirectoryLinkCount = 2

// entry is a name in a directory that the caller may search.
type entry struct {
	parentNumber uint64
	parent       inode.Attributes
	name         []byte
	target       inode.Reference
}

func (e *entry) exists() bool      { return e.target.Number != 0 }
func (e *entry) isDirectory() bool { return e.target.Type == inode.TypeDirectory }

// countSubdirectory returns what an entry of this type adds to the link count of its parent.
func countSubdirectory(entryType inode.Type) int32 {
	if entryType == inode.TypeDirectory {
		return 1
	}
	return 0
}

func (p *Planner) findEntry(parent uint64, name []byte) (found entry, errno syscall.Errno) {
	found = entry{parentNumber: parent, name: name}
	if found.parent, errno = getSearchableDirectory(p.view, p.operation.Caller, parent); errno == 0 {
		found.target = p.view.GetDentry(parent, name)
		p.ConcernsDirectory = p.ConcernsDirectory || found.isDirectory()
	}
	return found, errno
}

// findUnusedEntry returns the entry that the mutation names, if the caller may create it.
func (p *Planner) findUnusedEntry() (entry, syscall.Errno) {
	unused, errno := p.findEntry(p.operation.Inode, p.operation.Name)
	return unused, getFirstErrno(errno,
		errnoUnless(!unused.exists(), syscall.EEXIST),
		p.checkParentWritable(&unused))
}

// checkParentWritable tests whether the caller may add or remove names in the directory of an entry.
func (p *Planner) checkParentWritable(changed *entry) syscall.Errno {
	required := inode.PermissionWrite
	if p.operation.Version >= pb.CommandVersion_COMMAND_VERSION_4 {
		required |= inode.PermissionExecute // One entry of an ACL must grant both.
	}
	return checkPermission(&changed.parent, p.operation.Caller, required)
}

// checkRemoval tests whether the caller may remove or replace an existing entry, and returns its attributes if
// it is a directory. The inode of a file, which may be in another partition, exists as long as its dentry
// does, so it is read only for its owner.
func (p *Planner) checkRemoval(removed *entry, expectDirectory bool) (attributes inode.Attributes, errno syscall.Errno) {
	caller, found := p.operation.Caller, true
	requiresOwner := removed.parent.Mode&syscall.S_ISVTX != 0 && !isOwnerOrRoot(caller, &removed.parent)
	if requiresOwner || removed.isDirectory() {
		attributes, found = p.view.GetInode(removed.target.Number)
	}
	return attributes, getFirstErrno(
		errnoUnless(found || p.operation.Rules.RemovesDanglingName, syscall.ENOENT),
		p.checkParentWritable(removed),
		errnoUnless(!requiresOwner || isOwnerOrRoot(caller, &attributes), syscall.EPERM),
		errnoUnless(removed.isDirectory() || !expectDirectory, syscall.ENOTDIR),
		errnoUnless(expectDirectory || !removed.isDirectory(), syscall.EISDIR))
}

// dropLink removes the link that an entry gives its inode. dentryStep removes or replaces that entry. A directory must be empty.
func (p *Planner) dropLink(removed *entry, dentryStep *pb.Step) syscall.Errno {
	if removed.isDirectory() && !p.view.IsEmpty(removed.target.Number) {
		return syscall.ENOTEMPTY
	}
	if expected := p.operation.ExpectedRemovedInode; expected != 0 && expected != removed.target.Number && !removed.isDirectory() {
		return syscall.EUCLEAN
	}
	if slices.Contains(p.operation.ProtectedInodes, removed.target.Number) && !removed.isDirectory() {
		return syscall.EUCLEAN
	}
	if p.operation.Version >= pb.CommandVersion_COMMAND_VERSION_3 {
		dentryStep.FillsTrash, dentryStep.RemoverUid = true, p.operation.Caller.GetUid()
	}
	step := p.setParents(p.addStep(pb.StepKind_STEP_KIND_RELINK_INODE, removed.target.Number), 0, removed.parentNumber)
	step.Name, step.Type, step.LinkDelta = removed.name, inode.HashParent(removed.parentNumber), -1
	if removed.isDirectory() {
		step.LinkDelta = -emptyDirectoryLinkCount
	} else if p.operation.RetainInode == removed.target.Number {
		step.Retainer = p.operation.ClientID
	}
	return 0
}

func (p *Planner) planRemove(expectDirectory bool) syscall.Errno {
	removed, errno := p.findEntry(p.operation.Inode, p.operation.Name)
	if errno != 0 || !removed.exists() {
		return getFirstErrno(errno, syscall.ENOENT)
	}
	if _, errno := p.checkRemoval(&removed, expectDirectory); errno != 0 {
		return errno
	}
	dentryStep := p.setDentry(removed.parentNumber, removed.name, inode.Reference{})
	if p.operation.Version >= pb.CommandVersion_COMMAND_VERSION_4 {
		dentryStep.RemovalDepth, dentryStep.IsRecursiveRemoval = p.operation.RemovalDepth, p.operation.IsRecursiveRemoval
		if dentryStep.RemovalId = p.operation.RemovalId; expectDirectory {
			dentryStep.InnerRemovalId, dentryStep.InnerRemovalCount = p.operation.InnerRemovalId, p.operation.InnerRemovalCount
		} else {
			dentryStep.IsTemporary = p.operation.IsTemporary
		}
	}
	p.touchDirectory(removed.parentNumber, -countSubdirectory(removed.target.Type))
	return p.dropLink(&removed, dentryStep)
}

func (p *Planner) planLink() syscall.Errno {
	number := p.operation.TargetInode
	attributes, found := p.view.GetInode(number)
	if p.operation.TargetParent != 0 && p.view.GetDentry(p.operation.TargetParent, p.operation.TargetName).Number != number {
		p.Result.IsIndirect = true
		return 0
	}
	if !found {
		return syscall.ESTALE
	}
	unused, errno := p.findUnusedEntry()
	if errno == 0 && p.operation.OrphanChangeTime != 0 {
		return p.planOrphanLink(&unused, &attributes)
	}
	if errno = getFirstErrno(errno,
		errnoUnless(!attributes.IsDirectory(), syscall.EPERM),
		errnoUnless(attributes.LinkCount > 0, syscall.ENOENT),
		errnoUnless(attributes.LinkCount < inode.MaxLinkCount, syscall.EMLINK)); errno != 0 {
		return errno
	}
	p.setParents(p.addStep(pb.StepKind_STEP_KIND_RELINK_INODE, number), unused.parentNumber, 0).LinkDelta = 1
	p.setDentry(unused.parentNumber, unused.name, inode.Reference{Number: number, Type: attributes.Type()})
	p.touchDirectory(unused.parentNumber, 0)
	attributes.LinkCount++
	advanceChangeTime(&attributes, p.operation.Time)
	p.Result = Result{Inode: number, Attributes: attributes}
	return 0
}

// planOrphanLink restores a dentry that a recovery has lost. The only ancestor of the new parent is the root, so no
// cycle can form.
func (p *Planner) planOrphanLink(unused *entry, orphan *inode.Attributes) syscall.Errno {
	target := inode.Reference{Number: p.operation.TargetInode, Type: orphan.Type()}
	if errno := getFirstErrno(
		errnoUnless(isRoot(p.operation.Caller), syscall.EPERM),
		errnoUnless(unused.parent.Parent == inode.Root && target.Number != inode.Root && target.Number != unused.parentNumber, syscall.EINVAL),
		errnoUnless(orphan.LinkCount > 0, syscall.ENOENT),
		errnoUnless(orphan.ChangeTime == p.operation.OrphanChangeTime, syscall.EAGAIN)); errno != 0 {
		return errno
	}
	p.moveInode(&entry{target: target}, unused)
	p.touchDirectory(unused.parentNumber, countSubdirectory(target.Type))
	return 0
}

func (p *Planner) planCreate() syscall.Errno {
	unused, errno := p.findUnusedEntry()
	if errno != 0 {
		return errno
	}
	attributes := &p.Result.Attributes
	if errno := p.initializeInode(attributes, &unused); errno != 0 {
		return errno
	}
	if change := p.operation.Change; change.GetFields() != 0 {
		// As with open(2), the creator may write the file whatever its mode.
		if errno := changeAttributes(attributes, change, p.operation.Caller, p.operation.Time, true); errno != 0 {
			return errno
		}
	}
	header, errno := p.planInitialLayout(attributes)
	if errno != 0 {
		return errno
	}
	if !p.operation.Rules.IgnoresQuota {
		if errno := p.view.CheckQuotas(unused.parentNumber, p.getCreationGrowth(attributes.Size)); errno != 0 {
			return errno
		}
	}
	creation := p.setParents(p.addInodeStep(pb.StepKind_STEP_KIND_CREATE_INODE, 0), unused.parentNumber, 0)
	if header != nil {
		creation.HasLayout, creation.Layout = true, header
	}
	creation.Value, creation.IgnoresQuota = p.operation.Value, p.operation.Rules.IgnoresQuota
	p.setDentry(unused.parentNumber, unused.name, inode.Reference{Number: unallocated, Type: attributes.Type()})
	p.touchDirectory(unused.parentNumber, countSubdirectory(attributes.Type()))
	return 0
}

func (p *Planner) initializeInode(attributes *inode.Attributes, unused *entry) syscall.Errno {
	operation := &p.operation
	*attributes = inode.Attributes{
		Mode: operation.Mode & (syscall.S_IFMT | permissionBits), UID: operation.Caller.GetUid(), GID: operation.Caller.GetGid(),
		LinkCount: 1, AccessTime: operation.Time, ModifyTime: operation.Time, ChangeTime: operation.Time,
	}
	inheritedSetgid := unused.parent.Mode & syscall.S_ISGID
	if inheritedSetgid != 0 {
		attributes.GID = unused.parent.GID
	}
	if unused.parent.ACLs != nil {
		attributes.InheritACLs(&unused.parent, operation.Flags&0o777)
	}
	switch attributes.Type() {
	case inode.TypeDirectory:
		attributes.Mode = attributes.Mode&^(syscall.S_ISUID|syscall.S_ISGID) | inheritedSetgid
		attributes.LinkCount, attributes.Parent = emptyDirectoryLinkCount, unused.parentNumber
		return 0
	case inode.TypeSymlink:
		attributes.Mode, attributes.Size = syscall.S_IFLNK|0o777, uint64(len(operation.Value))
	case inode.TypeCharacterDevice, inode.TypeBlockDevice:
		if !isRoot(operation.Caller) {
			return syscall.EPERM
		}
		attributes.Device = operation.Device
	}
	if (operation.Mode|operation.Flags)&syscall.S_IXGRP != 0 && !maySetGroupID(operation.Caller, attributes.GID) {
		attributes.Mode &^= syscall.S_ISGID
	}
	return 0
}
