package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/mount/contents"
)

// refuseContents returns the error of an operation that needs the data layer, on a mount without one.
func (f *fileSystem) refuseContents() error {
	f.noStoreWarning.Do(func() {
		f.logger.Error("a program accessed the contents of a file, which fails with EOPNOTSUPP: mount with --data-dir")
	})
	return syscall.EOPNOTSUPP
}

// prepareContents opens or revalidates the contents of a locked file that is being opened.
func (f *fileSystem) prepareContents(ctx context.Context, file *openFile, attributes *client.Attributes) error {
	if !attributes.HasLayout || f.store == nil {
		return nil
	}
	file.hasLayout = true
	_, err := f.getDiscarded(ctx, file) // A deletion would hide the range.
	if ignoreStale(err) != nil {
		return err
	}
	if content := file.contents.Load(); content != nil {
		if err := f.store.CheckCommittedTime(ctx, f.root, file.number, content); ignoreStale(err) != nil {
			return err
		}
		err = content.Revalidate()
	} else {
		_, err = f.openContents(ctx, file)
	}
	if content := file.contents.Load(); err == nil && content != nil {
		sizes := &fileSizes{size: attributes.Size}
		if sizes.storedSize, err = content.GetSize(); err == nil && sizes.storedSize != sizes.size {
			// A truncation since the read of attributes could look like a hole.
			if info, err := f.root.LstatAt(ctx, file.number, ""); err == nil && info.Attributes == *attributes {
				file.openedSizes.Store(sizes)
			}
		}
	}
	// Each read and write reports a content file that is missing, so O_TRUNC can still replace it.
	if errors.Is(err, errContentsMissing) || contents.IsMismatch(err) || errors.Is(err, syscall.ENOENT) {
		return nil
	}
	return err
}

var errContentsMissing = errors.New("the data directory has no content file")

// openContents returns the contents of a locked file that has a layout.
func (f *fileSystem) openContents(ctx context.Context, file *openFile) (*contents.File, error) {
	if content := file.contents.Load(); content != nil {
		return content, nil
	}
	content, err := f.openContentFile(ctx, file)
	if err == nil {
		f.store.Pin(file.number)
		file.contents.Store(content)
	}
	return content, err
}

func (f *fileSystem) openContentFile(ctx context.Context, file *openFile) (*contents.File, error) {
	layout, err := f.requireStored(ctx, file)
	if err != nil {
		return nil, err
	}
	number := file.number
	content, err := f.store.OpenCurrent(ctx, f.root, number, layout)
	if errors.Is(err, syscall.ENOENT) || contents.IsMismatch(err) {
		if err = f.completeTruncationToZero(ctx, file); err == nil {
			content, err = f.store.OpenCurrent(ctx, f.root, number, layout)
		}
	}
	if errors.Is(err, syscall.ENOENT) {
		// The inode is stale if its contents were reclaimed.
		if _, err = f.root.LstatAt(ctx, number, ""); err == nil {
			err = fmt.Errorf("inode %d: %w", number, errContentsMissing)
		}
	}
	return content, err
}

// ensureContents returns the contents of a locked file, and gives it a layout if it has none.
func (f *fileSystem) ensureContents(ctx context.Context, file *openFile) (*contents.File, error) {
	if file.hasLayout {
		return f.openContents(ctx, file)
	}
	content, err := f.store.Initialize(ctx, f.root, file.number)
	if err != nil {
		return nil, err
	}
	if err := contents.SetLayout(ctx, f.root, file.number); err != nil {
		content.Close()
		if errors.Is(err, syscall.ESTALE) {
			_ = f.store.Remove(file.number) // An empty file that remains is harmless.
		}
		return nil, err
	}
	if known := file.pageVersion.changeTime.Load(); known != 0 {
		// The pages were read as zeros, which is right while the content file is empty.
		info, statError := f.root.LstatAt(ctx, file.number, "")
		if size, err := content.GetSize(); errors.Join(statError, err) == nil && size == 0 {
			file.pageVersion.recordOwnChange(known, info.Attributes.ChangeTime)
		}
	}
	file.hasLayout = true
	f.store.Pin(file.number)
	file.contents.Store(content)
	return content, nil
}

// modifyContents calls change with the size lock in mode lockType, once the file has no discarded range. change must
// raise writtenEnd.
func (f *fileSystem) modifyContents(c call, number uint64, lockType int16, change func(*openFile, *contents.File) error) error {
	if f.store == nil {
		return f.refuseContents()
	}
	return f.lockFileForChange(c.ctx, number, lockType, func(file *openFile) error {
		if f.shutdown.hasBegun.Load() && !c.isWriteback {
			return errShuttingDown
		}
		content, err := f.ensureContents(c.ctx, file)
		if err != nil {
			return err
		}
		return f.tryLockSize(c.ctx, file, lockType, func() error {
			info, err := f.statLocked(c.ctx, file)
			if err != nil {
				return err
			}
			if err := f.prepareWrite(c, file, info); err != nil {
				return err
			}
			if lockType == syscall.F_WRLCK { // Such a change depends on the stored bytes.
				if err := file.revalidateContents(); err != nil {
					return err
				}
			}
			if err := f.beginWrites(c.ctx, file, content, info.Attributes.HasXattrs); err != nil {
				return err
			}
			f.markDirty(file, c.caller)
			return change(file, content)
		})
	})
}

// prepareWrite fails with errDiscardPending if a file has a discarded range. It also clears the set-user-ID and
// set-group-ID bits, with which no other mount may execute the new contents.
func (f *fileSystem) prepareWrite(c call, file *openFile, info client.FileInfo) (err error) {
	const setGroupIDBits = syscall.S_ISGID | syscall.S_IXGRP
	if info.Attributes.HasXattrs {
		discarded, err := f.root.GetDiscarded(c.ctx, file.number)
		if err = f.ignoreExpiry(c.ctx, file, err); err != nil || !discarded.IsEmpty() {
			return cmp.Or(err, errDiscardPending)
		}
	}
	if mode := info.Attributes.Mode; c.caller.identity.Uid != 0 && (mode&syscall.S_ISUID != 0 || mode&setGroupIDBits == setGroupIDBits) {
		f.markDirty(file, c.caller)
		_, _, err = f.commitFile(c.ctx, file)
	}
	return err
}

// revalidateContents makes the writes of other mounts visible.
func (file *openFile) revalidateContents() error {
	if content := file.contents.Load(); content != nil {
		if err := content.Revalidate(); !errors.Is(err, syscall.ENOENT) {
			return err
		}
	}
	return nil
}

// isDirectRead reports whether a request bypasses the page cache. Only such a request names a lock owner.
func isDirectRead(in *fuse.ReadIn) bool { return in.ReadFlags&fuse.READ_LOCKOWNER != 0 }

// isDirectWrite is isDirectRead for a write.
func isDirectWrite(in *fuse.WriteIn) bool { return in.WriteFlags&fuse.WRITE_LOCKOWNER != 0 }

// isWriteback reports whether a request holds pages of a shared mapping.
func isWriteback(in *fuse.WriteIn) bool { return in.WriteFlags&fuse.WRITE_CACHE != 0 }

// Write implements fuse.RawFileSystem.
func (f *fileSystem) Write(interrupt <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	writtenCount := len(data)
	status := f.serve(interrupt, &in.InHeader, func(c call) error {
		if c.isWriteback = isWriteback(in); c.isWriteback {
			return f.serveWriteback(c, *in, data)
		}
		f.loop.attributeChanges.recordWrite(c.nodeID)
		f.recordInodeLock(c.nodeID)
		defer f.files.find(in.NodeId).permissions.waitForRefresh(c)
		if f.files.find(in.NodeId).unreportedHandle.CompareAndSwap(in.Fh, 0) {
			return errWriteUncommitted
		}
		current, _ := c.readSystemCall()
		offset, lockType := in.Offset, int16(syscall.F_RDLCK)
		isAppend, isKnown := classifyWrite(in, current)
		if !isKnown {
			f.files.find(in.NodeId).hadUnknownWrite.Store(true)
		}
		isAmbiguous := !isKnown && !isAppend && f.files.find(in.NodeId).kernelSizes.mayBeEnd(in.Offset, in.Pid)
		if isDirectWrite(in) { // A cached write has locked its pages, for which lowerKernelSize may wait.
			f.files.find(in.NodeId).refresh.waitForWriteGate()
		}
		if isAppend || isAmbiguous {
			lockType = syscall.F_WRLCK
		}
		var split *splitAppend
		if isAppend {
			split = &splitAppend{systemCall: current, threadID: in.Pid, remainingLength: current.readWriteLength(in.Pid)}
		}
		err := f.modifyContents(c, in.NodeId, lockType, func(file *openFile, content *contents.File) (err error) {
			defer func() {
				if err == nil && isAppend && writtenCount == len(data) {
					f.updateSplitAppend(file, in, split)
				} else {
					file.endSplitAppend()
				}
			}()
			if isAppend {
				if offset, err = f.findEnd(c.ctx, file, content); err != nil {
					return err
				}
			} else if isAmbiguous {
				if err := f.checkAmbiguousWrite(c, file, content, in); err != nil {
					return err
				}
			}
			finishLogging := f.store.LogWrite(file.number, content, offset, uint64(len(data)))
			writtenCount, err = content.WriteAt(data, offset)
			finishLogging()
			if writtenCount == 0 { // As on a local disk, a partial write is a success with a short count.
				return err
			}
			if !isDirectWrite(in) && file.wasWritable.Load() {
				file.cleanPages.recordCachedWrite(f.store, data[:writtenCount], in.Offset)
			}
			file.writtenEnd = max(file.writtenEnd, offset+uint64(writtenCount))
			file.kernelSizes.recordWrite(in.Offset + uint64(writtenCount))
			// The kernel sends no FSYNC after a direct write. O_SYNC includes O_DSYNC.
			if in.Flags&syscall.O_DSYNC != 0 {
				return file.reportStoredWrite(in.Fh, f.syncFile(c.ctx, file, in.Fh))
			}
			if isAmbiguous {
				return f.recordWritebackError(file, content.Flush())
			} else if !isAppend {
				return nil
			}
			return file.reportStoredWrite(in.Fh, f.publishAppend(c.ctx, file, data[:writtenCount]))
		})
		var failed *failedWrite
		if err != nil && !isKnown {
			failed = &failedWrite{in.Fh, f.files.find(in.NodeId).kernelSizes.getLowerBound()}
		}
		f.files.find(in.NodeId).failedWrite.Store(failed)
		f.files.find(in.NodeId).lastProbe.Store(nil)
		if err == nil && isDirectWrite(in) {
			f.waitForPaddedReads(c, f.files.find(in.NodeId), offset < in.Offset)
		}
		if offset != in.Offset && !isDirectWrite(in) {
			// The kernel has cached data at in.Offset, in a page that it may keep locked until the reply.
			go f.loop.invalidateInode(c.nodeID, true)
		}
		return err
	})
	return uint32(writtenCount), status
}

// Fallocate implements fuse.RawFileSystem. The kernel passes only modes that move no data.
func (f *fileSystem) Fallocate(interrupt <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(c call) error {
		f.loop.attributeChanges.recordWrite(c.nodeID)
		f.recordInodeLock(c.nodeID)
		defer f.files.find(in.NodeId).lastProbe.Store(nil)
		end := in.Offset + in.Length
		if in.Mode&unix.FALLOC_FL_KEEP_SIZE != 0 {
			end = 0
		}
		if file := f.files.find(in.NodeId); in.Mode&^unix.FALLOC_FL_KEEP_SIZE != 0 && file.wasWritable.Load() {
			// The kernel would zero its pages at an unknown time after the reply, so their clean copies could not follow.
			defer f.loop.invalidateRange(c.nodeID, int64(in.Offset), int64(in.Length))
		}
		return f.modifyContents(c, in.NodeId, syscall.F_WRLCK, func(file *openFile, content *contents.File) error {
			formerEnd := f.findMappedEnd(c.ctx, file)
			changedOffset, changedLength := in.Offset, in.Length
			if in.Mode&^unix.FALLOC_FL_KEEP_SIZE == 0 { // Only the version changes, so the range is past every file.
				changedOffset, changedLength = math.MaxInt64, 1
			}
			defer f.store.LogWrite(file.number, content, changedOffset, changedLength)()
			if err := content.Allocate(in.Mode, in.Offset, in.Length); err != nil {
				return err
			}
			file.writtenEnd = max(file.writtenEnd, end)
			file.kernelSizes.recordWrite(end)
			if file.wasWritable.Load() {
				f.clearPageTail(file, formerEnd, end)
				f.raiseSizeBesideRead(c.nodeID, end) // The caller would zero the cached page from the former size on.
			}
			return nil
		})
	})
}

// Read implements fuse.RawFileSystem.
func (f *fileSystem) Read(interrupt <-chan struct{}, in *fuse.ReadIn, buffer []byte) (result fuse.ReadResult, status fuse.Status) {
	status = f.serve(interrupt, &in.InHeader, func(c call) error {
		if f.shutdown.hasBegun.Load() && !isDirectRead(in) {
			return errShuttingDown
		}
		file := f.files.find(in.NodeId)
		if err := f.waitForWritebacks(c.ctx, file); err != nil {
			return err
		}
		writeCount, truncationCount := file.writeCount.Load(), file.truncations.count.Load()
		data, err := f.readContents(c.ctx, in, buffer[:in.Size])
		if err == nil && !isDirectRead(in) {
			data, err = f.limitToCommitted(c.ctx, file, data, in.Offset)
		}
		if err == nil && !isDirectRead(in) && len(data) < int(in.Size) {
			data, err = file.completePaddedRead(c, data, buffer[:in.Size], in.Offset, writeCount)
		} else if err == nil && isDirectRead(in) {
			err = f.fillMappedBuffer(c, in, data)
		}
		if err != nil {
			return err
		}
		if !isDirectRead(in) && file.wasWritable.Load() {
			f.coverCachedRead(c.nodeID, file, in, data, truncationCount)
			file.writebacks.recordThread(c.threadID)
			clear(buffer[len(data):in.Size]) // The kernel pads a short reply.
			file.cleanPages.record(f.store, buffer[:in.Size], in.Offset)
		}
		result = fuse.ReadResultData(data)
		return nil
	})
	return result, status
}

func (f *fileSystem) readContents(ctx context.Context, in *fuse.ReadIn, buffer []byte) ([]byte, error) {
	file := f.files.find(in.NodeId)
	content := file.contents.Load()
	if !isDirectRead(in) {
		f.recordPageRead(ctx, file)
	}
	// The kernel itself limits a buffered read to the size. It takes a short reply for a new size.
	if content == nil || in.Flags&syscall.O_DIRECT != 0 || isDirectRead(in) && in.Offset+uint64(in.Size) > file.getReadableSize() {
		attributes, err := f.fetchAttributes(ctx, in.NodeId)
		if attributes, err = f.recoverDeleted(in.NodeId, attributes, err); err != nil {
			return nil, err
		}
		buffer = limitBuffer(buffer, in.Offset, attributes.Size)
		switch {
		case !attributes.HasLayout:
			clear(buffer)
			return buffer, nil
		case f.store == nil:
			return nil, f.refuseContents()
		}
		if err := f.lockFile(ctx, in.NodeId, func(file *openFile) (err error) {
			file.hasLayout = true
			content, err = f.openContents(ctx, file)
			return err
		}); err != nil {
			return nil, err
		}
	}
	return f.readToEnd(ctx, file, content, buffer, in.Offset)
}

// readToEnd fills buffer from offset, up to the size of the file. Bytes that are discarded or not stored are either a hole or
// past an end that the kernel does not know. They are a hole only if the inode is the same before and after the read.
func (f *fileSystem) readToEnd(ctx context.Context, file *openFile, content *contents.File, buffer []byte, offset uint64) ([]byte, error) {
	if err := f.store.CheckRollback(); err != nil {
		return nil, err
	}
	var previous client.Attributes
	for {
		discarded, err := f.getDiscarded(ctx, file)
		if err != nil {
			return nil, err
		}
		storedCount, err := content.ReadAt(buffer, offset)
		if err != nil {
			return nil, err
		}
		if !discarded.IsEmpty() {
			storedCount = len(limitBuffer(buffer[:storedCount], offset, discarded.Start))
			clear(buffer[storedCount:])
		}
		if storedCount == len(buffer) {
			return buffer, nil
		}
		attributes, err := f.fetchAttributes(ctx, file.number)
		if attributes, err = f.recoverDeleted(file.number, attributes, err); err != nil {
			return nil, err
		}
		if data := limitBuffer(buffer, offset, attributes.Size); len(data) <= storedCount {
			return buffer[:storedCount], nil
		} else if attributes == previous {
			return data, nil
		}
		previous = attributes
		_ = content.Revalidate() // The storage may have an old size of a file that another host extends.
	}
}

// limitBuffer returns the part of buffer, which starts at offset, that precedes end.
func limitBuffer(buffer []byte, offset, end uint64) []byte {
	return buffer[:min(uint64(len(buffer)), end-min(end, offset))]
}

// Fsync implements fuse.RawFileSystem.
func (f *fileSystem) Fsync(interrupt <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(c call) error {
		return f.lockFile(c.ctx, in.NodeId, func(file *openFile) error {
			if file.contents.Load() == nil && f.store != nil {
				// Another mount may have written the file since it was opened here.
				info, err := f.root.LstatAt(c.ctx, in.NodeId, "")
				if err == nil && info.Attributes.HasLayout {
					file.hasLayout = true
					_, err = f.openContents(c.ctx, file)
				}
				if ignoreStale(err) != nil {
					return err
				}
			}
			return f.syncFile(c.ctx, file, in.Fh)
		})
	})
}

// syncFile makes the writes to a locked file durable.
func (f *fileSystem) syncFile(ctx context.Context, file *openFile, handle uint64) error {
	if content := file.contents.Load(); content != nil {
		if err := f.recordWritebackError(file, content.Sync()); err != nil {
			return err
		}
	}
	_, _, err := f.commitFile(ctx, file)
	return cmp.Or(file.getWritebackError(handle), err)
}

// recordWritebackError keeps err, which the storage reports only once, for the open handles of a locked file. It returns err.
func (f *fileSystem) recordWritebackError(file *openFile, err error) error {
	if err != nil {
		file.writebackError, file.writebackErrorSequence = err, f.files.handleSequence.Load()
	}
	return err
}

// getWritebackError returns the last such error since handle was opened, if handle is writable.
func (file *openFile) getWritebackError(handle uint64) error {
	if handle&writableHandleBit != 0 && handle&^writableHandleBit <= file.writebackErrorSequence {
		return file.writebackError
	}
	return nil
}

// Ioctl implements fuse.RawFileSystem.
func (f *fileSystem) Ioctl(<-chan struct{}, *fuse.IoctlIn, []byte, *fuse.IoctlOut, []byte) fuse.Status {
	return fuse.Status(syscall.ENOTTY)
}
