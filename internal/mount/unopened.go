package mount

import (
	"context"
	"errors"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
)

// The kernel sends no OPEN for a descriptor with O_PATH or one of a special file, so no server retains its inode.
// See journal/bug-unopened-descriptor-is-stale.md.

// recordRemoval keeps the final attributes of a file whose last name this mount has removed, until the kernel forgets it.
func (f *fileSystem) recordRemoval(number uint64, attributes client.Attributes) {
	attributes.LinkCount = 0
	f.removed.put(number, attributes)
	if _, isInKernel := f.repliedSizes.get(number); !isInKernel {
		f.removed.remove(number)
	}
}

// removeUnopened is removeLink for a locked file that is not open.
func (f *fileSystem) removeUnopened(c call, lookup *lastLookup, mutate func(retainedNumber uint64) error) error {
	attributes := lookup.attributes
	if f.files.hasNewerSize(lookup.number, lookup.commitCount) {
		info, _ := f.root.LstatAt(c.ctx, lookup.number, "") // The mutation reports any failure.
		attributes = info.Attributes
	}
	err := mutate(0)
	if err == nil && attributes.LinkCount == 1 {
		f.recordRemoval(lookup.number, attributes)
	}
	return err
}

// recordRelease precedes the last close of a locked file.
func (f *fileSystem) recordRelease(ctx context.Context, file *openFile) {
	if file.isRetained.Load() {
		if info, err := f.statLocked(ctx, file); err == nil && info.Attributes.LinkCount == 0 {
			f.recordRemoval(file.number, info.Attributes)
		}
	}
}

// recoverRemoved replaces the ESTALE of an fstat(2) with the final attributes. They are also a valid reply to a call by
// path that the mount cannot read, since its lookup has preceded the removal.
func (f *fileSystem) recoverRemoved(c call, number uint64, attributes client.Attributes, err error) (client.Attributes, error) {
	if removed, found := f.removed.get(number); found && errors.Is(err, syscall.ESTALE) {
		if _, readError := c.readSystemCall(); readError != nil || c.isOnDescriptor() {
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
