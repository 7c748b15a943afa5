package namespace

import (
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func (p *Planner) planRename() syscall.Errno {
	operation := &p.operation
	isExchange := operation.Flags == unix.RENAME_EXCHANGE
	source, sourceErrno := p.findEntry(operation.Inode, operation.Name)
	destination, destinationErrno := p.findEntry(operation.NewParent, operation.NewName)
	if errno := getFirstErrno(sourceErrno, destinationErrno,
		errnoUnless(source.exists(), syscall.ENOENT),
		errnoUnless(operation.Flags != unix.RENAME_NOREPLACE || !destination.exists(), syscall.EEXIST),
		errnoUnless(!isExchange || destination.exists(), syscall.ENOENT),
		errnoUnless(!operation.NameHasTrailingSlash || source.isDirectory(), syscall.ENOTDIR),
		errnoUnless(!operation.NewNameHasTrailingSlash || isExchange && destination.isDirectory() || !isExchange && source.isDirectory(), syscall.ENOTDIR)); errno != 0 {
		return errno
	}
	if errno := p.checkAncestry(&source, &destination, isExchange); errno != 0 || source.target == destination.target {
		return errno
	}
	if errno := p.checkRenamePermissions(&source, &destination, isExchange); errno != 0 {
		return errno
	}

	dentryStep := p.moveInode(&source, &destination)
	var remainder inode.Reference
	if isExchange {
		p.moveInode(&destination, &source)
		remainder = destination.target
	} else {
		p.setDentry(source.parentNumber, source.name, inode.Reference{})
		if destination.exists() {
			if errno := p.dropLink(&destination, dentryStep); errno != 0 {
				return errno
			}
		}
	}
	sourceDelta := countSubdirectory(remainder.Type) - countSubdirectory(source.target.Type)
	destinationDelta := countSubdirectory(source.target.Type) - countSubdirectory(destination.target.Type)
	if source.parentNumber == destination.parentNumber {
		p.touchDirectory(source.parentNumber, sourceDelta+destinationDelta)
	} else {
		p.touchDirectory(source.parentNumber, sourceDelta)
		p.touchDirectory(destination.parentNumber, destinationDelta)
	}
	return 0
}

// moveInode points the entry destination at the inode of the entry source.
func (p *Planner) moveInode(source, destination *entry) (dentryStep *pb.Step) {
	dentryStep = p.setDentry(destination.parentNumber, destination.name, source.target)
	step := p.setParents(p.addStep(pb.StepKind_STEP_KIND_RELINK_INODE, source.target.Number), destination.parentNumber, source.parentNumber)
	step.Name, step.Type = source.name, inode.HashParent(source.parentNumber)
	if source.isDirectory() {
		step.Child = destination.parentNumber
	}
	return dentryStep
}

// checkAncestry refuses a rename of which one side lies below the other. The walk reads every ancestor
// through the view, so a transaction locks their parent pointers until it commits. That is what excludes a
// cycle between concurrent renames.
func (p *Planner) checkAncestry(source, destination *entry, isExchange bool) syscall.Errno {
	switch {
	case source.parentNumber == destination.parentNumber:
		return 0
	case p.isAncestor(source, destination.parentNumber):
		return syscall.EINVAL
	case !p.isAncestor(destination, source.parentNumber):
		return 0
	case isExchange:
		return syscall.EINVAL
	default:
		return syscall.ENOTEMPTY
	}
}

// isAncestor reports whether the entry is the given directory or one of its ancestors.
func (p *Planner) isAncestor(candidate *entry, directory uint64) bool {
	// The candidate's own parent has no ancestor that is the candidate.
	return candidate.isDirectory() && p.isAncestorBelow(candidate.target.Number, directory, candidate.parentNumber)
}

// isAncestorBelow follows the parent pointers from directory, and reports whether they reach candidate before limit.
func (p *Planner) isAncestorBelow(candidate, directory, limit uint64) bool {
	// Reads from several partitions may be inconsistent and form a cycle. Their checks then fail, so the
	// walk only has to end.
	visited := map[uint64]bool{}
	for directory != inode.Root && directory != limit && !visited[directory] {
		if directory == candidate {
			return true
		}
		visited[directory] = true
		attributes, found := p.view.GetInode(directory)
		if !found {
			return false
		}
		directory = attributes.Parent
	}
	return false
}

func (p *Planner) checkRenamePermissions(source, destination *entry, isExchange bool) syscall.Errno {
	caller := p.operation.Caller
	moved, errno := p.checkRemoval(source, source.isDirectory())
	if errno != 0 {
		return errno
	}
	var replaced inode.Attributes
	switch {
	case !destination.exists():
		errno = p.checkParentWritable(destination)
	case isExchange:
		replaced, errno = p.checkRemoval(destination, destination.isDirectory())
	default:
		_, errno = p.checkRemoval(destination, source.isDirectory())
	}
	if errno != 0 || source.parentNumber == destination.parentNumber {
		return errno
	}
	// A directory that changes its parent must be writable, since its ".." changes.
	return errnoUnless(
		(!moved.IsDirectory() || moved.Permits(caller, inode.PermissionWrite)) &&
			(!replaced.IsDirectory() || replaced.Permits(caller, inode.PermissionWrite)), syscall.EACCES)
}
