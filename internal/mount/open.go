package mount

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// Open implements fuse.RawFileSystem. For O_TRUNC the kernel sends SETATTR afterwards.
func (f *fileSystem) Open(interrupt <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(c call) error {
		if err := f.checkContentsNode(c); err != nil {
			return err
		}
		if opened := c.thread.lookup; opened.node.id == c.nodeID && opened.isRetry {
			opened.isOpened = true
			defer f.threads.recordLookup(c.threadID, &opened) // The retry continues with O_TRUNC.
		} else if f.cacheTimeout > 0 && isWritable(in.Flags) && c.isRetryOf(in.NodeId) {
			defer f.threads.recordLookup(c.threadID, &lastLookup{number: in.NodeId, isRetry: true, isOpened: true})
		}
		var name string
		if c.thread.lookup.number == in.NodeId {
			name = c.thread.lookup.name
		} else if c.threadID == 0 { // Another caller's lookup may have replaced that state.
			name = f.latestNames.getOrZero(in.NodeId).name
		}
		return f.openInode(c, in.NodeId, name, in.Flags, out, func() (nodeAttributes, error) {
			attributes, err := f.getAttributes(c, in.NodeId)
			if err = f.checkCachedInode(c, &attributes, err); errors.Is(err, errCacheOutdated) {
				return attributes, err
			}
			if errors.Is(err, syscall.ESTALE) && !isWritable(in.Flags) {
				attributes, err = f.fetchRemovedAttributes(c.ctx, in.NodeId)
				attributes, err = f.checkGeneration(c, attributes, err)
			}
			if err != nil {
				return attributes, err
			}
			return attributes, c.checkPermission(in.NodeId, &attributes, getOpenPermission(in.Flags))
		})
	})
}

func isWritable(flags uint32) bool { return flags&syscall.O_ACCMODE != syscall.O_RDONLY }

// openInode registers a handle, and only then calls check, whose attributes so belong to an inode that no
// unlink of this mount deletes.
func (f *fileSystem) openInode(c call, number uint64, name string, flags uint32, out *fuse.OpenOut, check func() (nodeAttributes, error)) error {
	if err := f.addReference(c.ctx, number); err != nil {
		return err
	}
	file, handle := f.files.find(number), f.handleSequence.Add(1)
	attributes, err := check()
	if err == nil && c.nodeID == number && flags&syscall.O_ACCMODE == syscall.O_RDWR && !file.wasWritable.Load() {
		err = f.waitForAttributeChanges(c, file, math.MaxUint64, false) // Such a change has no sizeLimit.
	}
	if err == nil && f.contents != nil {
		err = f.attachContents(c, file, attributes.getInfo(number), handle, flags)
	}
	if err != nil {
		go f.releaseHandle(file, handle) // It may wait for a server, and this call may have been interrupted.
		return err
	}
	out.Fh = handle
	file.lastAttributes.Store(&attributes)
	file.permissions.recordReply(&attributes, false)
	file.reportedSize.recordReply(&attributes)
	file.kernelSizes.recordOpen(f.inodes.get(number).size)
	if isWritable(flags) {
		file.hadWriter.Store(true)
	}
	if f.contents == nil {
		// Nothing awaits a close. Direct I/O refuses a shared mapping, whose writes could only be discarded.
		out.OpenFlags = fuse.FOPEN_NOFLUSH | fuse.FOPEN_DIRECT_IO
		return nil
	}
	if f.isSnapshot {
		out.OpenFlags = fuse.FOPEN_NOFLUSH | fuse.FOPEN_KEEP_CACHE
		return nil
	}
	if c.mayBeSQLiteIndex(name) {
		file.isSQLiteIndex.Store(true)
	}
	if flags&syscall.O_ACCMODE == syscall.O_RDWR && !file.wasWritable.Load() {
		f.loop.invalidateInode(number, true) // An earlier entry of the inode may have left pages.
		file.wasWritable.Store(true)
	}
	if flags&syscall.O_APPEND != 0 || f.loop.canMapDirectHandles.Load() && (isWritable(flags) || !f.cachesReads) {
		// The kernel's size may be out of date. Its cache would put an append there, and pad a read with zeros up to it.
		out.OpenFlags = fuse.FOPEN_DIRECT_IO
	}
	// Without FOPEN_KEEP_CACHE the kernel drops its pages, which is the second half of close-to-open. It would do so only when
	// the caller wakes, which may be after the first fault.
	hasNoPages := file.wasWritable.Load() && f.loop.canMapDirectHandles.Load() && !file.hasCachedPages.Load()
	isUnchanged := f.cacheTimeout > 0 && !file.hadWriter.Load() && f.keepsPages(number, &attributes)
	if isUnchanged && f.inodes.get(number).hadPages || isWritable(flags) && out.OpenFlags&fuse.FOPEN_DIRECT_IO == 0 {
		f.trackPages(file) // The kernel has these pages without a READ.
	}
	if hasNoPages || isUnchanged || f.dropStalePages(number, file) {
		out.OpenFlags |= fuse.FOPEN_KEEP_CACHE
	}
	return nil
}

// attachContents gives the view of file the state info, and handle a writer.
func (f *fileSystem) attachContents(c call, file *openFile, info *client.FileInfo, handle uint64, flags uint32) error {
	// The ESTALE of a retry would reach the program, and the file had the name during its system call.
	options := contents.OpenOptions{Flag: os.O_RDONLY, Info: info, AllowsDeleted: c.nodeID == file.number && c.isPathRetry()}
	opened, err := f.openContents(c.ctx, file.number, options)
	if err != nil {
		return err
	}
	if info == nil {
		info = new(opened.Info())
	}
	if shared := file.contents.Load(); shared != nil && shared.Info().Contents.Generation == info.Contents.Generation {
		opened.Release()
	} else if shared != nil {
		file.replaceContents(opened)
	} else if !file.contents.CompareAndSwap(nil, opened) {
		opened.Release()
	}
	if !isWritable(flags) {
		return nil
	}
	options.Flag, options.Info = os.O_RDWR|int(flags&syscall.O_APPEND), info
	var mappers *job
	if flags&syscall.O_ACCMODE == syscall.O_RDWR {
		mappers = &job{table: &f.processes}
		options.Job = mappers
	}
	w, err := f.openWriter(c.ctx, file, options)
	if err == nil {
		w.job = mappers
		w.job.addProcess(c, false)
		f.writers.put(handle, w)
	}
	return err
}

// openContents makes no request unless options.Info is nil, or options.Flag allows an overwrite. The caller has checked the permissions.
func (f *fileSystem) openContents(ctx context.Context, number uint64, options contents.OpenOptions) (*contents.File, error) {
	if options.IsAuthorized = true; options.Info != nil {
		options.Generation = options.Info.Contents.Generation
	}
	return f.contents.OpenInode(ctx, number, options)
}

// Create implements fuse.RawFileSystem. The kernel has found the name absent.
func (f *fileSystem) Create(interrupt <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(c call) error {
		return repeatWhileDeleted(func() error {
			info, attributes, err := f.addNode(c, in.NodeId, name, client.Node{Mode: in.Mode}, in.Umask)
			if errors.Is(err, syscall.EEXIST) && in.Flags&syscall.O_EXCL == 0 {
				return f.openExisting(c, in, name, out)
			}
			if err != nil {
				return err
			}
			f.fillCreatedEntry(c, name, &out.EntryOut, info.Inode, &attributes)
			if err = f.openInode(c, info.Inode, name, in.Flags, &out.OpenOut, func() (nodeAttributes, error) { return attributes, nil }); err != nil {
				f.Forget(info.Inode, 1) // The kernel does not receive the entry.
			}
			return convertLaterError(err)
		})
	})
}

// convertLaterError takes the result of a step that follows an applied mutation. An errno such as ETIMEDOUT or EACCES would tell the
// program that its call had no effect, and ESTALE would make the kernel repeat it.
func convertLaterError(err error) error {
	if err == nil || errors.Is(err, context.Canceled) {
		return err
	}
	return fmt.Errorf("the file was created or truncated, but cannot be opened (%s): %w", err.Error(), syscall.EIO)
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
	mayBeMapped := file != nil && file.mayHaveDirtyPages()
	if mayBeMapped && !c.mayOpenMappedFile() {
		return syscall.ESTALE // The kernel would adopt the size in this reply even after a later write, and discard mapped bytes.
	}
	// The kernel makes no check after CREATE, and only it knows fs.protected_regular and every caller's groups.
	if parent, _ := f.lastSeen.get(in.NodeId); entry.Attributes.UID != in.Uid && (parent.Mode&syscall.S_ISVTX != 0 || c.caller.hasUnknownGroups) {
		return syscall.ESTALE
	}
	isTruncated := false
	err = f.openInode(c, entry.Inode, name, in.Flags, &out.OpenOut, func() (nodeAttributes, error) {
		attributes, err := f.fetchAttributes(c.ctx, entry.Inode)
		if err == nil {
			err = c.checkPermission(entry.Inode, &attributes, getOpenPermission(in.Flags))
		}
		if err == nil && in.Flags&syscall.O_TRUNC != 0 {
			attributes, err = f.setAttributes(c, entry.Inode, client.AttributeChange{Fields: client.FieldSize})
			isTruncated = err == nil
		}
		if err == nil && !mayBeMapped {
			f.fillCreatedEntry(c, name, &out.EntryOut, entry.Inode, &attributes)
		}
		return attributes, err
	})
	if err == nil && mayBeMapped {
		if err = f.fillMappedEntry(c, name, in.Unique, f.files.find(entry.Inode), &out.EntryOut); err != nil {
			go f.releaseHandle(f.files.find(entry.Inode), out.Fh)
			out.OpenOut = fuse.OpenOut{}
		}
	}
	if isTruncated && !errors.Is(err, syscall.ESTALE) { // The truncation of a deleted file has no visible effect.
		return convertLaterError(err)
	}
	return convertStale(err)
}
