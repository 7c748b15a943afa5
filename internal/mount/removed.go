package mount

import (
	"context"
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// The servers retain an open file only if this mount removes it, and the kernel sends no OPEN for a descriptor with O_PATH or
// one of a special file. Any other removed file with contents stays readable for 120 s. After that, the mount has its last state.

// recordRemoval keeps the final attributes of a file whose last name this mount has removed, until the kernel forgets it.
func (f *fileSystem) recordRemoval(number uint64, attributes nodeAttributes) {
	attributes.LinkCount = 0
	f.removed.put(number, attributes)
	if f.inodes.get(number).lookupCount == 0 {
		f.removed.remove(number)
	}
}

// removeUnopened is removeLink for a locked file that is not open.
func (f *fileSystem) removeUnopened(c call, lookup *lastLookup, mutate func(retainedNumber uint64) error) error {
	attributes := lookup.attributes
	if f.files.hasNewerSize(lookup.number, lookup.commitCount) {
		attributes, _ = convertInfo(f.root.LstatAt(c.ctx, lookup.number, "")) // The mutation reports any failure.
	}
	err := mutate(0)
	if err == nil && attributes.LinkCount == 1 {
		f.recordRemoval(lookup.number, attributes)
	}
	return err
}

// recordRelease precedes the last close of a locked file.
func (f *fileSystem) recordRelease(ctx context.Context, file *openFile) {
	if shared := file.contents.Load(); f.cacheTimeout > 0 && shared != nil && shared.Info().Attributes.ChangeTime != f.inodes.get(file.number).changeTime {
		f.loop.invalidateInode(file.number, false) // This spares the next open the retry of checkCachedInode.
	}
	if file.isRetained.Load() {
		if attributes, err := convertInfo(f.root.LstatAt(ctx, file.number, "")); err == nil && attributes.LinkCount == 0 {
			f.recordRemoval(file.number, attributes)
		}
	}
}

// fetchRemovedAttributes follows the ESTALE of a read of an inode that a descriptor may refer to.
func (f *fileSystem) fetchRemovedAttributes(ctx context.Context, number uint64) (nodeAttributes, error) {
	attributes, err := f.fetchAttributesFrom(ctx, f.root.WithRemovedInodes(), number)
	if !errors.Is(err, syscall.ESTALE) {
		return attributes, err
	}
	if removed, found := f.removed.get(number); found {
		return removed, nil
	}
	file := f.files.find(number)
	if file == nil || file.lastAttributes.Load() == nil {
		return attributes, err
	}
	attributes = *file.lastAttributes.Load()
	if shared := file.contents.Load(); shared != nil && shared.Info().Attributes.ChangeTime > attributes.ChangeTime {
		attributes, _ = convertInfo(shared.Info(), nil)
	}
	attributes.LinkCount = 0
	return attributes, nil
}

// fetchOpenAttributes is fetchAttributes for a request on a handle.
func (f *fileSystem) fetchOpenAttributes(ctx context.Context, number uint64) (nodeAttributes, error) {
	attributes, err := f.fetchAttributes(ctx, number)
	if errors.Is(err, syscall.ESTALE) {
		return f.fetchRemovedAttributes(ctx, number)
	}
	return attributes, err
}

// canRetryPath reports whether c is known to follow the lookup of the inode number in one system call, which ESTALE repeats.
// For any other call the last attributes of a removed file are a valid reply, since its lookup has preceded the removal.
func (c call) canRetryPath(number uint64) bool {
	if lookup := &c.thread.lookup; lookup.number != number || lookup.isHandled {
		return false
	}
	_, err := c.readSystemCall()
	return err == nil && !c.isOnDescriptor()
}

// changeLastSeen follows the ESTALE of a change. It applies one through a descriptor of a special file or a directory.
func (f *fileSystem) changeLastSeen(c call, number uint64, change client.AttributeChange) (nodeAttributes, error) {
	known, found := f.lastSeen.get(number)
	if !found || !c.isOnDescriptor() {
		return known, syscall.ESTALE
	}
	if _, _, err := f.root.PeekDirectory(c.ctx, client.RootInode); err != nil {
		return known, err // The file system may be deleted.
	}
	known.LinkCount = 0
	errno := namespace.ApplyAttributeChange(&known.Attributes, &pb.AttributeChange{
		Fields: uint32(change.Fields), Mode: change.Mode, Uid: change.UID, Gid: change.GID,
		AccessTime: change.AccessTime.UnixNano(), ModifyTime: change.ModifyTime.UnixNano(),
	}, c.caller.encodeCredentials(), time.Now().UnixNano())
	if errno != 0 {
		return known, errno
	}
	return known, nil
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
