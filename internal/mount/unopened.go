package mount

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
)

// The kernel sends no OPEN for a descriptor with O_PATH or one of a special file, so no server retains its inode.
// See journal/bug-unopened-descriptor-is-stale.md.

// recordRemoval keeps the attributes of a file whose last name this mount has removed, until the kernel forgets it.
func (f *fileSystem) recordRemoval(lookup *lastLookup) {
	if attributes := lookup.attributes; lookup.node.id == lookup.number && attributes.LinkCount == 1 && !attributes.IsDirectory() {
		attributes.LinkCount = 0
		f.removed.put(lookup.number, attributes)
	}
}

// recoverRemoved replaces the ESTALE of an fstat(2) with those attributes.
func (f *fileSystem) recoverRemoved(c call, number uint64, attributes client.Attributes, err error) (client.Attributes, error) {
	if errors.Is(err, syscall.ESTALE) {
		if removed, found := f.removed.get(number); found && c.isOnDescriptor() {
			return removed, nil
		}
	}
	return attributes, err
}

// changeLastSeen follows the ESTALE of a change. It applies one through a descriptor of a special file or a directory.
func (f *fileSystem) changeLastSeen(c call, number uint64, change client.AttributeChange) (client.Attributes, error) {
	known, found := f.lastSeen.get(number)
	if !found || !c.isOnDescriptor() {
		return known, syscall.ESTALE
	}
	if _, _, err := f.root.PeekDirectory(c.ctx, client.RootInode); err != nil {
		return known, err // The file system may be deleted.
	}
	known.LinkCount = 0
	return applyChange(known, c.caller, change)
}

// isOnDescriptor reports whether the system call certainly has no path that the kernel could resolve again.
func (c call) isOnDescriptor() bool {
	switch current, _ := c.readSystemCall(); current.number {
	case unix.SYS_FSTAT, unix.SYS_FCHMOD, unix.SYS_FCHOWN:
		return true
	case unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_UTIMENSAT:
		return current.arguments[1] == 0 || int32(current.arguments[0]) != unix.AT_FDCWD && readPath(c.threadID, current.arguments[1]) == ""
	}
	return false
}
