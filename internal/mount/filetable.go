package mount

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/mount/contents"
)

// commitSlotCount is the size of fileTable.lastCommits.
const commitSlotCount = 1024

// commitDelay bounds the time for which a write stays uncommitted.
const commitDelay = 3 * time.Second

// openFile is the state that all descriptors of one inode share. Writes go straight to the data layer. The
// size and the modification time follow in a commit, at close, at fsync, when this mount reads them, or after commitDelay.
type openFile struct {
	number uint64
	// referenceCount counts the handles and the requests in progress. fileTable.mutex guards it.
	referenceCount int
	// isDirty is set while writes await a commit. It changes under the lock.
	isDirty atomic.Bool
	// contents is nil until the inode is known to have a layout, and then stays open until the last handle
	// closes. It changes under the lock.
	contents atomic.Pointer[contents.File]
	// isRetained is set if the servers may keep the inode for this client. It changes under the lock.
	isRetained atomic.Bool
	// hadWriter is set once a handle was opened for writing.
	hadWriter atomic.Bool
	// pendingDiscardChecks counts the reads of the attributes since a read last found no discarded range.
	pendingDiscardChecks atomic.Uint64
	// intactAttributes is the value of lastAttributes at that time.
	lastAttributes, intactAttributes atomic.Pointer[client.Attributes]
	// hasCachedPages is set once the kernel has read into its page cache.
	hasCachedPages atomic.Bool
	openedSizes    atomic.Pointer[fileSizes]
	isSQLiteIndex  atomic.Bool
	// wasWritable is set once a handle could be mapped for writing. From then on, reads into the page cache fill cleanPages.
	wasWritable  atomic.Bool
	cleanPages   cleanPages
	pageVersion  pageVersion
	writebacks   deferredWritebacks
	refresh      refreshState
	reportedSize reportedSize
	permissions  permissionState
	kernelSizes  kernelSizes
	truncations  ownTruncations
	sizeLimit    sizeLimit
	// hadUnknownWrite is set once the flags of a write were unknown.
	hadUnknownWrite atomic.Bool
	// failedWrite is nil unless the last write failed.
	failedWrite atomic.Pointer[failedWrite]
	// unreportedHandle is zero, or a handle whose next write fails with errWriteUncommitted.
	unreportedHandle atomic.Uint64
	// lastProbe is nil once a WRITE, a FALLOCATE or a SETATTR has followed it.
	lastProbe atomic.Pointer[capabilityProbe]
	// padding guards the changes of writeCount, which counts the direct writes, and the next two fields.
	padding          sync.Mutex
	writeCount       atomic.Uint64
	paddedReads      map[uint32]paddedRead
	excessSizeSeenAt time.Time
	// pendingUnlocks run at the end of commitFile.
	pendingUnlocks unlockQueue

	// lock guards the fields below. It is a channel so that a wait for it can be interrupted.
	lock        chan struct{}
	handleCount int
	// inodeCopy is nil unless this mount has removed the last name.
	inodeCopy *inodeCopy
	// xattrCopy is nil unless this mount has removed the last name.
	xattrCopy map[string][]byte
	// hasLayout is set once the inode is known to have a layout.
	hasLayout bool
	// writtenEnd is the end of the writes since the last commit, and writer the last user among them.
	writtenEnd uint64
	writer     *caller
	// writebackError occurred when fileTable.handleSequence was writebackErrorSequence.
	writebackError         error
	writebackErrorSequence uint64
	// dirtyLock tells other mounts that those writes will be committed.
	dirtyLock *contents.File
	// mappingLock is the claim of claimSQLiteIndex.
	mappingLock *contents.File
	// commitTimer commits the writes after commitDelay.
	commitTimer *time.Timer
	// sizeLock is held in mode sizeLockType for sizeLockCount users: the calls of lockSize, and splitAppend.
	sizeLock      *contents.File
	sizeLockType  int16
	sizeLockCount int
	splitAppend   *splitAppend
	// locks holds a separate descriptor of the content file for each owner.
	locks map[lockOwner]*contents.File
	// closingLocks holds the marks of markClosing by handle.
	closingLocks map[uint64]*contents.File
}

// fileTable holds the inodes that are open or whose names are being removed.
type fileTable struct {
	mutex    sync.Mutex
	byNumber map[uint64]*openFile

	handleSequence atomic.Uint64
	cleanPageCount atomic.Int64
	deferredBytes  atomic.Int64
	commitCount    atomic.Uint64
	// lastCommits holds commitCount as of the last commit of any inode in each slot.
	lastCommits [commitSlotCount]atomic.Uint64
}

// acquire returns the entry of an inode, which it creates if necessary. The caller must call release.
func (t *fileTable) acquire(number uint64) *openFile {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	file := t.byNumber[number]
	if file == nil {
		file = &openFile{number: number, lock: make(chan struct{}, 1)}
		file.cleanPages.totalCount = &t.cleanPageCount
		if t.byNumber == nil {
			t.byNumber = map[uint64]*openFile{}
		}
		t.byNumber[number] = file
	}
	file.referenceCount++
	return file
}

func (t *fileTable) release(file *openFile) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if file.referenceCount--; file.referenceCount == 0 {
		delete(t.byNumber, file.number)
	}
}

// find returns the entry of an inode, or nil. It is not nil during a request on a handle.
func (t *fileTable) find(number uint64) *openFile {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byNumber[number]
}

func (t *fileTable) listNumbers() []uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(t.byNumber))
}

func (t *fileTable) isDirty(number uint64) bool {
	file := t.find(number)
	return file != nil && (file.writebacks.getDone() != nil || file.isDirty.Load())
}

// hasNewerSize reports whether attributes that were requested at commitCount may miss a write of this
// mount. The kernel would adopt their size, and discard the mapped pages beyond it.
func (t *fileTable) hasNewerSize(number, commitCount uint64) bool {
	return t.isDirty(number) || t.lastCommits[number%commitSlotCount].Load() > commitCount
}

// recordCommit precedes the clearing of isDirty, so that hasNewerSize sees one of the two.
func (t *fileTable) recordCommit(number uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastCommits[number%commitSlotCount].Store(t.commitCount.Add(1))
}

// lockFile calls action with the entry of an inode locked.
func (f *fileSystem) lockFile(ctx context.Context, number uint64, action func(file *openFile) error) error {
	file := f.files.acquire(number)
	defer f.files.release(file)
	if err := f.waitForWritebacks(ctx, file); err != nil {
		return err
	}
	select {
	case file.lock <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-file.lock }()
	return action(file)
}

// addHandle registers a descriptor. The caller must call dropHandle.
func (f *fileSystem) addHandle(ctx context.Context, number uint64) error {
	return f.lockFile(ctx, number, func(file *openFile) error {
		if file.handleCount == 0 {
			if err := f.waitForRemovals(ctx); err != nil {
				return err
			}
		}
		f.files.acquire(number)
		file.handleCount++
		return nil
	})
}

// dropHandle commits what was written through a memory mapping, releases the locks of the handle, and frees
// the inode after its last one. handle is zero if the kernel never received it.
func (f *fileSystem) dropHandle(number, handle uint64) {
	ctx := context.Background()
	err := f.lockFile(ctx, number, func(file *openFile) error {
		defer f.files.release(file)
		file.pendingUnlocks.enqueue(func() {
			f.dropLocks(file, func(held lockRecord) bool { return held.handle == handle })
			file.unmarkClosing(handle)
		})
		_, _, err := f.commitFile(ctx, file)
		if file.handleCount == 1 && isTemporaryCommitError(err) && f.shutdown.aborted.Err() == nil {
			// The retry of the commit needs contents and dirtyLock, which close with the last handle.
			f.files.acquire(number)
			time.AfterFunc(commitDelay, func() { f.dropHandle(number, 0) })
			return err
		}
		if file.handleCount--; file.handleCount > 0 {
			return err
		}
		file.pendingUnlocks.runAfterCommit(nil) // No commit follows.
		file.endSplitAppend()
		for _, lock := range []*contents.File{file.dirtyLock, file.mappingLock} {
			if lock != nil {
				lock.Close()
			}
		}
		file.dirtyLock, file.mappingLock = nil, nil
		file.cleanPages.discardAll()
		f.recordRelease(ctx, file)
		file.inodeCopy, file.xattrCopy = nil, nil
		if content := file.contents.Swap(nil); content != nil {
			err = errors.Join(err, content.Close())
		}
		if f.store != nil {
			f.store.Unpin(number)
		}
		return errors.Join(err, f.releaseRetained(ctx, file))
	})
	if err != nil && !errors.Is(err, syscall.ESTALE) && !errors.Is(err, client.ErrClosed) {
		f.logger.Warn("cannot close a file", "inode", number, "error", err)
	}
}

func (f *fileSystem) releaseRetained(ctx context.Context, file *openFile) error {
	if !file.isRetained.Swap(false) {
		return nil
	}
	return f.root.ReleaseInode(ctx, file.number)
}

// pinFile treats an inode as open for a while.
func (f *fileSystem) pinFile(ctx context.Context, number uint64, duration time.Duration) error {
	err := f.addHandle(ctx, number)
	if err == nil {
		if f.store != nil {
			f.store.Pin(number)
		}
		go func() {
			const intervalCount = 10 // A pause of this process ends only one.
			for range intervalCount {
				time.Sleep(duration / intervalCount)
			}
			f.dropHandle(number, 0)
		}()
	}
	return err
}

// commitInode publishes this mount's writes to an inode, if there are any, and returns the result.
func (f *fileSystem) commitInode(ctx context.Context, number uint64) (attributes client.Attributes, isCommitted bool, err error) {
	if f.files.isDirty(number) {
		err = f.lockFile(ctx, number, func(file *openFile) (err error) {
			attributes, isCommitted, err = f.commitFile(ctx, file)
			return err
		})
	}
	return attributes, isCommitted, err
}

// commitFile is commitInode for a locked entry. The contents become visible before the size does.
func (f *fileSystem) commitFile(ctx context.Context, file *openFile) (attributes client.Attributes, isCommitted bool, err error) {
	defer func() {
		// A commit follows each deferred write-back.
		if file.writebacks.getDone() == nil {
			file.pendingUnlocks.runAfterCommit(err)
		}
	}()
	content := file.contents.Load()
	if !file.isDirty.Load() || content == nil {
		return attributes, false, nil
	}
	if err := f.recordWritebackError(file, content.Flush()); err != nil {
		return attributes, false, err
	}
	attributes, err = f.commitWrittenEnd(ctx, file, content)
	if err != nil {
		return attributes, false, err
	}
	f.files.recordCommit(file.number)
	file.kernelSizes.commitTime.Store(attributes.ChangeTime)
	file.isDirty.Store(false)
	file.commitTimer.Stop()
	file.writtenEnd = 0
	return attributes, true, nil
}

// commitWrittenEnd raises the size of a locked file. The request is conditional, since it may outlive the size lock and
// must not undo a truncation or a later commit. After a conflict the lock is exclusive, so only calls such as chmod(2) can cause another.
// The condition is then the modification time, which those keep.
func (f *fileSystem) commitWrittenEnd(ctx context.Context, file *openFile, content *contents.File) (attributes client.Attributes, err error) {
	const maxChangeTimeAttempts = 2
	attemptCount := 0
	err = f.lockSize(ctx, file, syscall.F_RDLCK, func() error {
		info, err := f.statLocked(ctx, file)
		if err != nil {
			return err
		}
		// A truncation since the writes has shrunk the content file.
		storedSize, err := content.GetSize()
		if err != nil {
			return err
		}
		change := client.AttributeChange{Fields: client.FieldSize | client.FieldGrowOnly | client.FieldOpenForWrite | client.FieldRequireNoDiscarded}
		if end := min(file.writtenEnd, storedSize); end > info.Attributes.Size {
			change.Size = end
		}
		if err := f.shutdown.runSync(func() error { return f.store.AddCommittedTime(&change, content) }); err != nil {
			return f.recordWritebackError(file, err)
		}
		attemptCount++
		switch {
		case attemptCount <= maxChangeTimeAttempts && (change.Size > 0 || file.hasCachedPages.Load()), change.Size > 0 && info.Attributes.ModifyTime == 0:
			change.ExpectedChangeTime = info.Attributes.ChangeTime
		default:
			change.ExpectedModifyTime = info.Attributes.ModifyTime
		}
		info, err = f.changeLocked(ctx, file.writer, file, change)
		if errors.Is(err, syscall.EINVAL) { // A server of the first release refuses the condition.
			change.ExpectedChangeTime, change.ExpectedModifyTime = 0, 0
			info, err = f.changeLocked(ctx, file.writer, file, change)
		}
		if errors.Is(err, syscall.ENOSPC) { // Such a server also refuses every layout at its memory limit.
			change.Fields &^= client.FieldLayout
			info, err = f.changeLocked(ctx, file.writer, file, change)
		}
		if attributes = info.Attributes; errors.Is(err, syscall.EUCLEAN) {
			return errDiscardPending
		}
		if err == nil && change.ExpectedChangeTime != 0 {
			file.pageVersion.recordOwnChange(change.ExpectedChangeTime, attributes.ChangeTime)
		}
		if err == nil {
			file.recordOwnSize(attributes)
		}
		if err == nil && file.dirtyLock != nil {
			if f.store.EndWrites(ctx, file.number, content, file.dirtyLock, attributes.Size) {
				file.pageVersion.markStale()
			}
			file.dirtyLock = nil
		}
		return err
	})
	return attributes, err
}

// markDirty precedes a write to a locked file.
func (f *fileSystem) markDirty(file *openFile, writer *caller) {
	wasDirty := file.isDirty.Swap(true)
	// The commit clears the set-user-ID and set-group-ID bits unless the writer is root.
	if !wasDirty || writer.identity.Uid != 0 {
		file.writer = writer
	}
	if !wasDirty {
		f.scheduleCommit(file)
	}
}

func (f *fileSystem) scheduleCommit(file *openFile) {
	file.commitTimer = time.AfterFunc(commitDelay, func() {
		ctx := context.Background()
		// The writer receives a lasting error from its own commit, in fsync(2) or close(2).
		_ = f.lockFile(ctx, file.number, func(file *openFile) error {
			_, _, err := f.commitFile(ctx, file)
			if ignoreStale(err) != nil && !errors.Is(err, client.ErrClosed) {
				file.commitTimer.Reset(commitDelay)
			}
			return err
		})
	})
}
