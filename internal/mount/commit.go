package mount

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/contents"
)

// Writes are buffered. They are committed at close(2), fsync(2), each lock and unlock, before this mount reads or changes the
// inode's attributes or names, and otherwise after 3 s. See journal/mount-on-immutable-objects.md.

// writer is a handle that was opened for writing.
type writer struct {
	*contents.File
	file *openFile
	// lostWrite is the first failure of a write that had been acknowledged. It stays, since the close(2) that receives it
	// first may be that of a child process.
	lostWrite atomic.Pointer[error]
	// hadUnknownAppend prevents a copiedAppend, since a later request of that system call would pass for the first of another.
	hadUnknownAppend atomic.Bool
	// isFlushed is set once a descriptor of the handle was closed. Only mappings may then keep it open.
	isFlushed atomic.Bool
	// job is nil unless the handle can be mapped for writing.
	job *job
}

// recordResult takes the result of a commit, and returns the one for the program.
func (w *writer) recordResult(err error) error {
	if err != nil && !isTemporaryError(err) {
		w.lostWrite.CompareAndSwap(nil, &err)
	}
	if lost := w.lostWrite.Load(); lost != nil {
		return *lost
	}
	return err
}

// isTemporaryError reports whether the writes of a commit that gave err stay buffered.
func isTemporaryError(err error) bool {
	return errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
}

// applyTimeout bounds a wait for the data path, which retries without limit.
func (f *fileSystem) applyTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if f.timeout == 0 {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, f.timeout)
}

// waitForCommit returns once the earlier writes to file are committed or lost, apart from a splitAppend.
func (f *fileSystem) waitForCommit(ctx context.Context, file *openFile) error {
	changeCount := file.changeCount.Load()
	if !file.isDirty() {
		return nil
	}
	if err := f.contents.Commit(ctx, file.number); err != nil {
		return err
	}
	if shared := file.contents.Load(); shared != nil {
		file.kernelSizes.commitTime.Store(shared.Info().Attributes.ChangeTime)
	}
	if file.splitAppend.Load() == nil {
		f.files.recordCommit(file, changeCount)
	}
	return nil
}

// commitFile is waitForCommit with the timeout of the mount. The writers and takeLoss report a failed commit.
func (f *fileSystem) commitFile(ctx context.Context, file *openFile) error {
	if !file.isDirty() {
		return nil
	}
	ctx, cancel := f.applyTimeout(ctx)
	defer cancel()
	return f.waitForCommit(ctx, file)
}

// commitInode precedes a change of an inode whose caller holds the kernel's lock of it, so that no write is in progress.
func (f *fileSystem) commitInode(ctx context.Context, number uint64) error {
	file := f.files.find(number)
	if file == nil {
		return nil
	}
	file.endSplitAppend(file.splitAppend.Load())
	return f.commitFile(ctx, file)
}

// syncInode is commitInode, but fails if writes to the inode were lost.
func (f *fileSystem) syncInode(ctx context.Context, number uint64) error {
	if err := f.commitInode(ctx, number); err != nil {
		return err
	}
	return f.takeLoss(number)
}

// commitWriter calls commit, which is Sync or Flush of w.
func (f *fileSystem) commitWriter(ctx context.Context, w *writer, commit func(context.Context) error) error {
	ctx, cancel := f.applyTimeout(ctx)
	defer cancel()
	return w.recordResult(commit(ctx))
}

// Fsync implements fuse.RawFileSystem.
func (f *fileSystem) Fsync(interrupt <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(c call) error {
		file := f.files.find(in.NodeId)
		file.endSplitAppend(file.splitAppend.Load())
		var err error
		if w, found := f.writers.get(in.Fh); found {
			if w.job.addProcess(c, false); w.job != nil {
				w.job.syncCount.Add(1)
				defer w.job.syncCount.Add(-1)
			}
			err = f.commitWriter(c.ctx, w, w.Sync)
		} else {
			err = f.commitFile(c.ctx, file)
		}
		if isTemporaryError(err) {
			return err
		}
		return cmp.Or(err, f.takeLoss(file.number))
	})
}

// takeLoss returns, once, the failure of a commit that no fsync(2) has reported. It follows a commit of the inode.
func (f *fileSystem) takeLoss(number uint64) error {
	if f.contents == nil {
		return nil
	}
	return f.contents.TakeLoss(number)
}

func (f *fileSystem) openWriter(ctx context.Context, file *openFile, options contents.OpenOptions) (*writer, error) {
	opened, err := f.openContents(ctx, file.number, options)
	if err != nil {
		return nil, err
	}
	return &writer{File: opened, file: file}, nil
}

// Flush implements fuse.RawFileSystem. The kernel sends it in each close(2).
func (f *fileSystem) Flush(interrupt <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(c call) (err error) {
		file, owner := f.files.find(in.NodeId), lockOwner{id: in.LockOwner}
		if split := file.splitAppend.Load(); split != nil && split.owner == in.LockOwner {
			file.endSplitAppend(split)
		}
		if w, found := f.writers.get(in.Fh); found {
			if w.job.addProcess(c, false); !w.isFlushed.Swap(true) {
				file.flushedWriterCount.Add(1)
			}
			if err = f.commitWriter(c.ctx, w, w.Flush); err == nil && file.mayHaveDirtyPages() {
				w.job.removeExitingProcess(c)
			}
		}
		if isOwned := func(held lockRecord) bool { return held.owner == owner }; f.locks.hasLock(file.number, isOwned) {
			ctx, cancel := context.WithCancel(c.ctx)
			defer cancel()
			if isTemporaryError(err) {
				cancel() // The timeout has passed.
			}
			err = cmp.Or(err, f.commitAndUnlock(ctx, file, func() { f.dropLocks(file, isOwned) }))
		}
		f.markClosing(c.ctx, file, in.Fh)
		return err
	})
}

// Release implements fuse.RawFileSystem. No program waits for it.
func (f *fileSystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	file, handle := f.files.find(in.NodeId&^aliasMask), in.Fh
	if f.mayWait(&in.InHeader) {
		go f.releaseHandle(file, handle) // The request must not keep one of maxBackgroundRequests.
	} else {
		f.releaseHandle(file, handle)
	}
}

// releaseHandle commits what was written through a memory mapping, and then ends the locks of the handle.
func (f *fileSystem) releaseHandle(file *openFile, handle uint64) {
	defer f.dropReference(file.number)
	w, isWriter := f.writers.get(handle)
	if isWriter {
		if split := file.splitAppend.Load(); split != nil && split.writer == w {
			file.endSplitAppend(split)
		}
		if f.writers.remove(handle); w.isFlushed.Load() {
			file.flushedWriterCount.Add(-1)
		}
		w.Release() // No program can wait for its writes any more.
		defer w.job.close()
	}
	isOwned := func(held lockRecord) bool { return held.handle == handle }
	if isWriter || f.locks.hasLock(file.number, isOwned) {
		if f.waitForCommit(f.shutdown.aborted, file) != nil {
			return // The end of the process ends the locks, as a crash.
		}
	}
	_ = f.lockFile(context.Background(), file.number, func(*openFile) error {
		f.dropLocks(file, isOwned)
		file.unmarkClosing(handle)
		return nil
	})
}
