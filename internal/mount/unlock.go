package mount

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/mount/contents"
)

// releaseTimeout bounds the wait of a lock request for the RELEASE that may follow a close(2) by the holder.
const releaseTimeout = 250 * time.Millisecond

// unlockQueue holds the unlocks of a file that await its next commit, since the next holder must see the writes of the last.
type unlockQueue struct {
	mutex   sync.Mutex
	unlocks []func()
}

// enqueue needs no lock of the file, so an interrupted wait for that lock loses no unlock.
func (q *unlockQueue) enqueue(unlock func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.unlocks = append(q.unlocks, unlock)
}

func isTemporaryCommitError(err error) bool {
	return errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrUnknownOutcome) || errors.Is(err, context.Canceled)
}

// runAfterCommit runs the unlocks of a locked file, unless commitError leaves them to the retry of the commit.
func (q *unlockQueue) runAfterCommit(commitError error) {
	if isTemporaryCommitError(commitError) {
		return
	}
	q.mutex.Lock()
	unlocks := q.unlocks
	q.unlocks = nil
	q.mutex.Unlock()
	for _, unlock := range unlocks {
		unlock()
	}
}

// commitAndUnlock commits a file and calls unlock with the file locked. If the commit fails temporarily, both follow later.
// Unless the wait for the file is interrupted, it returns the result of finish, which is also called with the file locked.
func (f *fileSystem) commitAndUnlock(ctx context.Context, file *openFile, unlock func(), finish func(commitError error) error) error {
	commit := func(ctx context.Context, finish func(error) error) error {
		return f.lockFile(ctx, file.number, func(file *openFile) error {
			_, _, err := f.commitFile(ctx, file)
			return finish(err)
		})
	}
	file.pendingUnlocks.enqueue(unlock)
	err := commit(ctx, finish)
	if ctx.Err() != nil {
		go func() { _ = commit(context.Background(), ignoreStale) }() // The commit timer retries a failure.
	}
	return err
}

// dropLocks releases the selected locks of a locked file, and closes the descriptors of the owners that have no other.
func (f *fileSystem) dropLocks(file *openFile, isSelected func(lockRecord) bool) {
	f.locks.publication.RLock()
	defer f.locks.publication.RUnlock()
	removed := f.locks.removeLocks(file.number, isSelected)
	for _, held := range removed {
		f.locks.withdrawWaits(held.owner)
	}
	for owner, content := range file.locks {
		if !f.locks.hasLock(file.number, func(held lockRecord) bool { return held.owner == owner }) {
			content.Close()
			delete(file.locks, owner)
		}
	}
	for _, held := range removed {
		if content := file.locks[held.owner]; content != nil {
			held.Typ = syscall.F_UNLCK
			_ = setStoredLock(content, held) // After a failure, the lock ends with the owner's last one.
		}
	}
}

// markClosing tells every mount that the locks of a handle of a locked file may be about to end. The kernel sends RELEASE
// after the last close(2) has returned, and does not tell which one is the last.
func (f *fileSystem) markClosing(ctx context.Context, file *openFile, handle uint64) {
	if !f.locks.hasLock(file.number, func(held lockRecord) bool { return held.handle == handle && !held.isProcess }) {
		return
	}
	lock, err := f.store.LockClosing(ctx, file.number)
	if err != nil {
		return // A contender may get EAGAIN until the RELEASE.
	}
	time.AfterFunc(releaseTimeout, func() { lock.Close() })
	file.unmarkClosing(handle)
	if file.closingLocks == nil {
		file.closingLocks = map[uint64]*contents.File{}
	}
	file.closingLocks[handle] = lock
}

func (file *openFile) unmarkClosing(handle uint64) {
	if lock := file.closingLocks[handle]; lock != nil {
		lock.Close()
		delete(file.closingLocks, handle)
	}
}
