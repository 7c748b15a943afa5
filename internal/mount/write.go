package mount

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/contents"
)

var errWriteUncommitted = errors.New("a write is buffered, but its commit has timed out or was interrupted; it follows later")

// isDirectWrite is isDirectRead for a write.
func isDirectWrite(in *fuse.WriteIn) bool { return in.WriteFlags&fuse.WRITE_LOCKOWNER != 0 }

// Write implements fuse.RawFileSystem.
func (f *fileSystem) Write(interrupt <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	return uint32(len(data)), f.serve(interrupt, &in.InHeader, func(c call) error {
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
		if w.hasUnreportedWrite.Swap(false) {
			return errWriteUncommitted
		}
		current, _ := c.readSystemCall()
		kind, isKnown := file.classifyWrite(in, current)
		if isDirectWrite(in) { // A cached write has locked its pages, for which lowerKernelSize may wait.
			file.refresh.waitForWriteGate()
		}
		err := f.applyWrite(c, w, in, data, kind, current)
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
}

func (f *fileSystem) applyWrite(c call, w *writer, in *fuse.WriteIn, data []byte, kind writeKind, current systemCall) error {
	file, previous := w.file, w.file.splitAppend.Load()
	var next *splitAppend
	if kind == writeAppend {
		next = findNextPart(in, current, previous)
	}
	ctx, cancel := f.applyTimeout(c.ctx)
	defer cancel()
	err := f.changeContents(ctx, c, w, func(target *contents.File) (err error) {
		if kind != writeAppend || previous != nil && !previous.isContinuedBy(w, in, current) {
			file.endSplitAppend(previous)
		}
		switch kind {
		case writeAmbiguous:
			err = f.writeAtKernelSize(ctx, c, w, target, data, in.Offset)
		case writeAtOffset:
			err = target.WriteAt(ctx, data, int64(in.Offset))
		default:
			err = f.appendPart(ctx, w, target, data, next)
		}
		if err == nil {
			file.kernelSizes.recordWrite(in.Offset + uint64(len(data)))
		}
		if err == nil && !isDirectWrite(in) && file.wasWritable.Load() {
			file.cleanPages.recordCachedWrite(f.directory, data, in.Offset)
		}
		return err
	})
	// The kernel sends no FSYNC after a direct write. O_SYNC includes O_DSYNC.
	if err != nil || in.Flags&syscall.O_DSYNC == 0 || next != nil && next.remainingLength > 0 {
		return err
	}
	file.endSplitAppend(file.splitAppend.Load())
	if err = f.commitWriter(c.ctx, w, w.Sync); isTemporaryError(err) {
		// After a first part, the kernel returns its count instead of this error.
		w.hasUnreportedWrite.Store(previous != nil)
		return errWriteUncommitted // A program would repeat the write after ETIMEDOUT or EINTR.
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
