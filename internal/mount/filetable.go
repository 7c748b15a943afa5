package mount

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/internal/mount/lockfile"
)

// commitSlotCount is the size of fileTable.lastCommits.
const commitSlotCount = 1024

// openFile is the state that all descriptors of one inode share. The package contents has its view and its buffered
// writes. Most of the rest tracks the kernel's size and pages.
type openFile struct {
	number uint64
	// referenceCount counts the handles and the requests in progress. fileTable.mutex guards it.
	referenceCount int
	// contents serves all requests but writes. It is nil without a data directory or a handle.
	contents atomic.Pointer[contents.File]
	// changeCount counts the buffered writes, and committedCount is its value before the last call of commitFile that left none.
	changeCount, committedCount atomic.Uint64
	// isRetained is set if the servers may keep the inode for this client. It changes under the lock.
	isRetained atomic.Bool
	// hadWriter is set once a handle was opened for writing.
	hadWriter      atomic.Bool
	lastAttributes atomic.Pointer[nodeAttributes]
	// hasCachedPages is set once the kernel has read into its page cache.
	hasCachedPages atomic.Bool
	isSQLiteIndex  atomic.Bool
	// wasWritable is set once a handle could be mapped for writing. From then on, reads into the page cache fill cleanPages.
	wasWritable  atomic.Bool
	cleanPages   cleanPages
	pageVersion  pageVersion
	refresh      refreshState
	poll         pollState
	reportedSize reportedSize
	permissions  permissionState
	kernelSizes  kernelSizes
	truncations  ownTruncations
	sizeLimit    sizeLimit
	padding      paddingState
	// splitReads holds the large reads in progress, by thread id.
	splitReads nodeMap[*splitRead]
	// fastTransferCount counts the latest reads and writes that did not wait.
	fastTransferCount atomic.Uint32
	// hadUnknownWrite is set once the flags of a write were unknown.
	hadUnknownWrite atomic.Bool
	// failedWrite is nil unless the last write failed.
	failedWrite atomic.Pointer[failedWrite]
	// hasCapabilityProbe is cleared by a WRITE, a FALLOCATE or a SETATTR.
	hasCapabilityProbe atomic.Bool
	// splitAppend changes under the lock, and copiedAppend under the kernel's lock of the inode.
	splitAppend    atomic.Pointer[splitAppend]
	copiedAppend   atomic.Pointer[copiedAppend]
	pendingUnlocks unlockQueue
	lockGuard      lockGuard
	// flushedWriterCount counts the handles with writer.isFlushed.
	flushedWriterCount atomic.Int32
	// missesLockRefresh is set while a lock is granted whose refresh of the view has failed.
	missesLockRefresh atomic.Bool

	// lock guards the fields below. It is a channel so that a wait for it can be interrupted. No commit holds it.
	lock        chan struct{}
	handleCount int
	locks       map[lockOwner]lockfile.Owner
	// closingMarks holds the results of markClosing by handle.
	closingMarks map[uint64]lockfile.Owner
	// sharedMemoryMark is the claim of claimSQLiteIndex.
	sharedMemoryMark lockfile.Owner
}

// isDirty may also be true for writes that the data path has committed by itself.
func (file *openFile) isDirty() bool { return file.committedCount.Load() != file.changeCount.Load() }

// recordTransfer follows a READ or a WRITE.
func (file *openFile) recordTransfer(startedAt time.Time) {
	const maxFastDuration = 100 * time.Microsecond
	if time.Since(startedAt) > maxFastDuration {
		file.fastTransferCount.Store(0)
	} else if !file.hasFastTransfers() {
		file.fastTransferCount.Add(1)
	}
}

// hasFastTransfers predicts that the next READ or WRITE takes less time than waking another worker.
func (file *openFile) hasFastTransfers() bool {
	const minCount = 8
	return file != nil && file.fastTransferCount.Load() >= minCount
}

// fileTable holds the inodes that are open or whose names are being removed.
type fileTable struct {
	nodeMap[*openFile]

	mappings       mappingsTable
	cleanPageCount atomic.Int64
	commitCount    atomic.Uint64
	firstPoll      sync.Once
	// lastCommits holds commitCount as of the last commit of any inode in each slot.
	lastCommits [commitSlotCount]atomic.Uint64
}

// acquire returns the entry of an inode, which it creates if necessary. The caller must call release.
func (t *fileTable) acquire(number uint64) (acquired *openFile) {
	t.update(number, func(file *openFile, found bool) (*openFile, bool) {
		if acquired = file; !found {
			acquired = &openFile{number: number, lock: make(chan struct{}, 1), cleanPages: cleanPages{totalCount: &t.cleanPageCount}}
		}
		acquired.referenceCount++
		return acquired, true
	})
	return acquired
}

func (t *fileTable) release(file *openFile) {
	t.update(file.number, func(*openFile, bool) (*openFile, bool) {
		file.referenceCount--
		return file, file.referenceCount > 0
	})
}

// find returns the entry of an inode, or nil. It is not nil during a request on a handle.
func (t *fileTable) find(number uint64) *openFile { return t.getOrZero(number) }

// hasNewerSize reports whether attributes that were requested at commitCount may miss a write of this
// mount. The kernel would adopt their size, and discard the mapped pages beyond it.
func (t *fileTable) hasNewerSize(number, commitCount uint64) bool {
	file := t.find(number)
	return file != nil && file.isDirty() || t.lastCommits[number%commitSlotCount].Load() > commitCount
}

// recordCommit notes that the first changeCount writes to file are committed or lost.
func (t *fileTable) recordCommit(file *openFile, changeCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// In this order, hasNewerSize sees one of the two.
	t.lastCommits[file.number%commitSlotCount].Store(t.commitCount.Add(1))
	file.committedCount.Store(max(file.committedCount.Load(), changeCount))
}

// lockFile calls action with the entry of an inode locked.
func (f *fileSystem) lockFile(ctx context.Context, number uint64, action func(file *openFile) error) error {
	file := f.files.acquire(number)
	defer f.files.release(file)
	select {
	case file.lock <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-file.lock }()
	return action(file)
}

// addReference treats an inode as open. The caller must call dropReference.
func (f *fileSystem) addReference(ctx context.Context, number uint64) error {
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

// dropReference frees the inode after its last handle.
func (f *fileSystem) dropReference(number uint64) {
	ctx := context.Background()
	err := f.lockFile(ctx, number, func(file *openFile) error {
		defer f.files.release(file)
		if file.handleCount--; file.handleCount > 0 {
			return nil
		}
		closeMark(file.sharedMemoryMark)
		file.sharedMemoryMark = nil
		file.cleanPages.discardAll()
		f.recordRelease(ctx, file)
		file.replaceContents(nil)
		return f.releaseRetained(ctx, file)
	})
	if err != nil && !errors.Is(err, syscall.ESTALE) && !errors.Is(err, client.ErrClosed) {
		f.logger.Warn("cannot release a removed file", "inode", number, "error", err)
	}
}

func (file *openFile) replaceContents(next *contents.File) {
	if former := file.contents.Swap(next); former != nil {
		former.Release()
		file.pageVersion.markStale()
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
	err := f.addReference(ctx, number)
	if err == nil {
		go func() {
			const intervalCount = 10 // A pause of this process ends only one.
			for range intervalCount {
				time.Sleep(duration / intervalCount)
			}
			f.dropReference(number)
		}()
	}
	return err
}
