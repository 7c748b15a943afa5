package mount

import (
	"cmp"
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// writableHandleBit marks a handle that was opened for writing.
const writableHandleBit = 1 << 62

// Open implements fuse.RawFileSystem. For O_TRUNC the kernel sends SETATTR afterwards.
func (f *fileSystem) Open(interrupt <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(c call) error {
		if err := f.checkContentsNode(c); err != nil {
			return err
		}
		if opened := c.thread.lookup; opened.node.id == c.nodeID && opened.isRetry {
			opened.isOpened = true
			defer f.threads.recordLookup(c.threadID, &opened) // The retry continues with O_TRUNC.
		}
		if file := f.files.find(in.NodeId); file != nil {
			f.clearExcessSize(c.ctx, file)
		}
		var name string
		if c.thread.lookup.number == in.NodeId {
			name = c.thread.lookup.name
		} else if c.threadID == 0 { // Another caller's lookup may have replaced that state.
			name = f.latestNames.get(in.NodeId).name
		}
		return f.openInode(c, in.NodeId, name, in.Flags, out, func() (client.Attributes, error) {
			attributes, err := f.getAttributes(c, in.NodeId)
			if err != nil {
				return attributes, err
			}
			return attributes, c.caller.checkPermission(&attributes, getOpenPermission(in.Flags))
		})
	})
}

// openInode registers a handle, and only then calls check, whose attributes so belong to an inode that no
// unlink of this mount deletes.
func (f *fileSystem) openInode(c call, number uint64, name string, flags uint32, out *fuse.OpenOut, check func() (client.Attributes, error)) error {
	if err := f.addHandle(c.ctx, number); err != nil {
		return err
	}
	attributes, err := check()
	if err == nil && !attributes.HasLayout && f.store != nil {
		f.store.Pin(number) // For recoverDeleted.
	}
	if err == nil {
		f.files.find(number).recordAttributes(attributes)
		f.files.find(number).permissions.recordReply(&attributes, false)
		f.files.find(number).reportedSize.recordReply(&attributes)
		repliedSize, _ := f.repliedSizes.get(number)
		f.files.find(number).kernelSizes.recordOpen(repliedSize)
	}
	if err == nil && attributes.HasLayout && f.store != nil {
		// After a deletion no read could learn the range, so the kernel resolves the path again. See resolveName for its retry.
		if _, err = f.getDiscarded(c.ctx, f.files.find(number)); errors.Is(err, syscall.ESTALE) && c.isPathRetry() {
			err = nil
		}
	}
	if err == nil && attributes.HasLayout {
		err = f.lockFile(c.ctx, number, func(file *openFile) error { return f.prepareContents(c.ctx, file, &attributes) })
	}
	if err != nil {
		go f.dropHandle(number, 0) // It may wait for a server, and this call may have been interrupted.
		return err
	}
	// Without FOPEN_KEEP_CACHE the kernel drops its pages, which is the second half of close-to-open.
	out.Fh = f.files.handleSequence.Add(1)
	if flags&syscall.O_ACCMODE != syscall.O_RDONLY {
		out.Fh |= writableHandleBit
		f.files.find(number).hadWriter.Store(true)
	}
	if c.mayBeSQLiteIndex(name) {
		f.files.find(number).isSQLiteIndex.Store(true)
	}
	file := f.files.find(number)
	if flags&syscall.O_ACCMODE == syscall.O_RDWR && !file.wasWritable.Load() {
		f.loop.invalidateInode(number, true) // An earlier entry of the inode may have left pages.
		file.wasWritable.Store(true)
	}
	if flags&syscall.O_APPEND != 0 || f.loop.canMapDirectHandles.Load() {
		// The kernel's size may be out of date. Its cache would put an append there, and pad a read with zeros up to it.
		out.OpenFlags = fuse.FOPEN_DIRECT_IO
	}
	// The kernel would drop the pages only when the caller wakes, which may be after the first fault.
	hasNoPages := file.wasWritable.Load() && f.loop.canMapDirectHandles.Load() && !file.hasCachedPages.Load()
	if hasNoPages || f.dropStalePages(c.ctx, number, file, attributes.ChangeTime) {
		out.OpenFlags |= fuse.FOPEN_KEEP_CACHE
	}
	if f.store == nil {
		// Nothing awaits a close. Direct I/O refuses a shared mapping, whose writes could only be discarded.
		out.OpenFlags = fuse.FOPEN_NOFLUSH | fuse.FOPEN_DIRECT_IO
	}
	return nil
}

// Create implements fuse.RawFileSystem. The kernel has applied the umask, and found the name absent.
func (f *fileSystem) Create(interrupt <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(c call) error {
		return repeatWhileDeleted(func() error {
			info, err := c.caller.MknodAt(c.ctx, in.NodeId, name, client.Node{Mode: in.Mode})
			if errors.Is(err, syscall.EEXIST) && in.Flags&syscall.O_EXCL == 0 {
				return f.openExisting(c, in, name, out)
			}
			if err != nil {
				return err
			}
			f.fillCreatedEntry(c, &out.EntryOut, info.Inode, &info.Attributes)
			return f.openInode(c, info.Inode, name, in.Flags, &out.OpenOut, func() (client.Attributes, error) { return info.Attributes, nil })
		})
	})
}

// openExisting completes a create without O_EXCL of a name that another client has created first.
func (f *fileSystem) openExisting(c call, in *fuse.CreateIn, name string, out *fuse.CreateOut) error {
	entry, err := c.caller.LookupAt(c.ctx, in.NodeId, name)
	switch {
	case errors.Is(err, syscall.ENOENT):
		return errInodeDeleted
	case err != nil:
		return err
	case entry.IsDir():
		return syscall.EISDIR
	case entry.Attributes.Type() != inode.TypeFile:
		return syscall.ESTALE // The kernel resolves the path again.
	}
	file := f.files.find(entry.Inode)
	mayBeMapped := file != nil && file.wasWritable.Load() && file.hasCachedPages.Load()
	if mayBeMapped && !c.mayOpenMappedFile() {
		return syscall.ESTALE // The kernel would adopt the size in this reply even after a later write, and discard mapped bytes.
	}
	// The kernel makes no check after CREATE, and only it knows fs.protected_regular and every caller's groups.
	if parent, _ := f.lastSeen.get(in.NodeId); entry.Attributes.UID != in.Uid && (parent.Mode&syscall.S_ISVTX != 0 || c.caller.hasUnknownGroups) {
		return syscall.ESTALE
	}
	err = f.openInode(c, entry.Inode, name, in.Flags, &out.OpenOut, func() (client.Attributes, error) {
		attributes, err := f.fetchAttributes(c.ctx, entry.Inode)
		if err == nil {
			err = c.caller.checkPermission(&attributes, getOpenPermission(in.Flags))
		}
		if err == nil && in.Flags&syscall.O_TRUNC != 0 {
			attributes, err = f.setAttributes(c, entry.Inode, client.AttributeChange{Fields: client.FieldSize})
		}
		if err == nil && !mayBeMapped {
			f.fillCreatedEntry(c, &out.EntryOut, entry.Inode, &attributes)
		}
		return attributes, err
	})
	if err == nil && mayBeMapped {
		if err = f.fillMappedEntry(c, in.Unique, f.files.find(entry.Inode), &out.EntryOut); err != nil {
			go f.dropHandle(entry.Inode, 0)
			out.OpenOut = fuse.OpenOut{}
		}
	}
	return convertStale(err)
}

// Flush implements fuse.RawFileSystem. The kernel sends it in each close(2).
func (f *fileSystem) Flush(interrupt <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(c call) error {
		file, owner := f.files.find(in.NodeId), lockOwner{id: in.LockOwner}
		unlock := func() { f.dropLocks(file, func(held lockRecord) bool { return held.owner == owner }) }
		return f.commitAndUnlock(c.ctx, file, unlock, func(commitError error) error {
			f.markClosing(c.ctx, file, in.Fh)
			return cmp.Or(file.getWritebackError(in.Fh), commitError)
		})
	})
}

// Release implements fuse.RawFileSystem. No program waits for it.
func (f *fileSystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	if number := in.NodeId &^ aliasMask; f.mayWait(&in.InHeader) {
		go f.dropHandle(number, in.Fh) // The request must not keep one of maxBackgroundRequests.
	} else {
		f.dropHandle(number, in.Fh)
	}
}
