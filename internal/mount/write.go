package mount

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/contents"
)

var errWriteUncommitted = errors.New("a write is buffered, but its commit has timed out or was interrupted; it follows later")

// isDirectWrite is isDirectRead for a write.
func isDirectWrite(in *fuse.WriteIn) bool { return in.WriteFlags&fuse.WRITE_LOCKOWNER != 0 }

// Write implements fuse.RawFileSystem.
func (f *fileSystem) Write(interrupt <-chan struct{}, in *fuse.WriteIn, data []byte) (count uint32, status fuse.Status) {
	count = in.Size
	status = f.serve(interrupt, &in.InHeader, func(c call) error {
		w, found := f.writers.get(in.Fh)
		if !found {
			return f.refuseContents()
		}
		defer w.file.recordTransfer(time.Now())
		if in.WriteFlags&fuse.WRITE_CACHE != 0 {
			return f.writePages(c, w, data, in.Offset)
		}
		file := w.file
		f.loop.attributeChanges.recordWrite(c.nodeID)
		f.recordInodeLock(c.nodeID)
		defer file.permissions.waitForRefresh(c)
		current, _ := c.readSystemCall()
		kind, isKnown := file.classifyWrite(in, current)
		if isDirectWrite(in) { // A cached write has locked its pages, for which lowerKernelSize may wait.
			file.refresh.waitForWriteGate()
		}
		if kind == writeAtOffset && !isKnown {
			f.raiseFormerSizes(c, file, in.Offset+uint64(count))
		}
		var copied *copiedAppend
		if kind == writeAppend {
			copied = file.advanceCopiedAppend(in, current)
		}
		var err error
		if copied != nil && in.Offset < copied.copiedEnd {
			count = uint32(min(uint64(count), copied.copiedEnd-in.Offset))
			file.kernelSizes.recordWrite(in.Offset + uint64(count))
		} else if copied != nil && in.Offset == copied.copiedEnd && copied.err != nil {
			err = copied.err
		} else {
			err = f.applyWrite(c, w, in, data, kind, current, copied)
		}
		var failed *failedWrite
		if err != nil && !isKnown {
			failed = &failedWrite{in.Fh, file.kernelSizes.getLowerBound()}
		}
		file.failedWrite.Store(failed)
		file.hasCapabilityProbe.Store(false)
		if err == nil && isDirectWrite(in) {
			f.waitForPaddedReads(c, file, kind == writeAppend)
		} else if kind == writeAppend {
			// The kernel has cached data at in.Offset, in a page that it may keep locked until the reply.
			go f.loop.invalidateInode(c.nodeID, true)
		}
		return err
	})
	return count, status
}

// applyWrite takes the result of advanceCopiedAppend in continued.
func (f *fileSystem) applyWrite(c call, w *writer, in *fuse.WriteIn, data []byte, kind writeKind, current systemCall, continued *copiedAppend) error {
	file, previous := w.file, w.file.splitAppend.Load()
	// The kernel sends an FSYNC only after a cached write. O_SYNC includes O_DSYNC.
	isSynchronous := in.Flags&syscall.O_DSYNC != 0 && isDirectWrite(in)
	if lost := w.lostWrite.Load(); lost != nil && in.Flags&syscall.O_DSYNC != 0 {
		return *lost // It would fail after its commit.
	}
	var buffers []unix.RemoteIovec
	var length uint64
	if kind == writeAppend && continued == nil {
		if buffers, length = current.readAppendBuffers(in); length == 0 {
			w.hadUnknownAppend.Store(true)
		}
	}
	var copied *copiedAppend
	if end := in.Offset + uint64(in.Size); length > uint64(in.Size) && !w.hadUnknownAppend.Load() {
		copied = &copiedAppend{systemCall: current, threadID: in.Pid, handle: in.Fh, offset: end, copiedEnd: end, end: in.Offset + length}
	}
	isCopied := copied != nil && isDirectWrite(in) // A cached write has locked a page, which may be among its buffers.
	isLast := length == uint64(in.Size) || continued != nil && continued.offset == continued.end || !mayHaveNextPart(in)
	ctx, cancel := f.applyTimeout(c.ctx)
	defer cancel()
	err := f.changeContents(ctx, c, w, func(target *contents.File) (err error) {
		if kind != writeAppend || previous != nil && !previous.isContinuedBy(w, in, current) {
			file.endSplitAppend(previous)
		}
		switch {
		case kind == writeAmbiguous:
			err = f.writeAtKernelSize(ctx, c, w, target, data, in.Offset)
		case kind == writeAtOffset:
			err = target.WriteAt(ctx, data, int64(in.Offset))
		case isCopied:
			file.endSplitAppend(previous)
			err = target.AppendPart(ctx, data)
		case !isLast:
			if err = f.appendPart(ctx, w, target, in, data, current); err != nil {
				file.endSplitAppend(file.splitAppend.Load())
			}
		default:
			err = target.Append(ctx, data)
			file.endSplitAppend(previous)
		}
		if err == nil {
			file.changeCount.Add(1) // After a commit during the change, the reply of an earlier read would lower that size again.
			file.kernelSizes.recordWrite(in.Offset + uint64(len(data)))
		}
		if err == nil && !isDirectWrite(in) && file.wasWritable.Load() {
			file.cleanPages.recordCachedWrite(f.directory, data, in.Offset)
		}
		return err
	})
	if err == nil && isCopied {
		_, rest := splitBuffers(buffers, len(data))
		f.copyAppend(c, w, copied, rest)
	}
	if err == nil && isSynchronous {
		file.endSplitAppend(file.splitAppend.Load())
		if err = f.commitWriter(c.ctx, w, w.Sync); isTemporaryError(err) {
			return errWriteUncommitted // A program would repeat the write after ETIMEDOUT or EINTR.
		}
	}
	if err == nil && copied != nil {
		file.copiedAppend.Store(copied)
	}
	return err
}

// changeContents calls change with the file locked, and with a handle that has the credentials of the caller.
func (f *fileSystem) changeContents(ctx context.Context, c call, w *writer, change func(target *contents.File) error) error {
	if err := f.repeatLockRefresh(ctx, w.file); err != nil {
		return err
	}
	return f.lockFile(ctx, w.file.number, func(file *openFile) error {
		if f.shutdown.hasBegun.Load() {
			return errShuttingDown
		}
		if err := f.store.Check(); err != nil {
			return fmt.Errorf("%w: %w", syscall.EIO, err)
		}
		// The first increment covers a commit that begins during the change, and the second one that ends before it.
		file.changeCount.Add(1)
		defer file.changeCount.Add(1)
		return change(w.WithCredentials(c.caller.Credentials()))
	})
}

// writePages buffers the changes of a shared mapping. No signal ends the kernel's wait for the reply, so that wait is bounded.
func (f *fileSystem) writePages(c call, w *writer, data []byte, offset uint64) error {
	file, ctx := w.file, f.shutdown.aborted
	if isOtherGeneration(f.inodes.get(c.nodeID).generation, w.Info().Contents.Generation) {
		return syscall.ESTALE // cleanPages belongs to the new inode.
	}
	base, err := file.cleanPages.loadBase(data, offset)
	if err == nil {
		file.changeCount.Add(1)
		err = w.WriteChanges(ctx, data, base, int64(offset))
		file.changeCount.Add(1)
	}
	// The kernel keeps the pages even after a failure, and would write those bytes again.
	if _ = file.cleanPages.record(f.directory, data, offset, false); err == nil {
		// A process that has closed its descriptor sends no FLUSH at its exit, and does not wait for the RELEASE.
		if file.flushedWriterCount.Load() > 0 {
			w.CommitChanges(ctx, exitTimeout)
		}
		return nil
	}
	// It reports the failure only to the first close(2), which may be that of a reader.
	file.pageVersion.markStale()
	f.shutdown.recordLoss(err)
	for _, other := range f.writers.listValues() {
		if other.file == file {
			other.lostWrite.CompareAndSwap(nil, &err)
		}
	}
	return err
}
