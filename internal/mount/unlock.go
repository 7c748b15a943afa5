package mount

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/mount/lockfile"
)

// releaseTimeout bounds the wait of a lock request for the RELEASE that may follow a close(2) by the holder.
const releaseTimeout = 250 * time.Millisecond

// unlockQueue holds the unlocks of a file that await its next commit, since the next holder must see the writes of the last.
type unlockQueue struct {
	mutex   sync.Mutex
	unlocks []func()
	// finishedCount counts the unlocks that have left the queue.
	finishedCount uint64
}

// enqueue needs no lock of the file, so an interrupted wait for that lock loses no unlock.
func (q *unlockQueue) enqueue(unlock func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.unlocks = append(q.unlocks, unlock)
}

// dequeue returns nil once finishedCount has reached endCount.
func (q *unlockQueue) dequeue(endCount uint64) (unlock func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.finishedCount < endCount {
		unlock, q.unlocks = q.unlocks[0], q.unlocks[1:]
		q.finishedCount++
	}
	return unlock
}

// runPendingUnlocks calls commit, and then the unlocks that have preceded it, with the file locked.
func (f *fileSystem) runPendingUnlocks(ctx context.Context, file *openFile, commit func(context.Context, *openFile) error) error {
	q := &file.pendingUnlocks
	q.mutex.Lock()
	endCount := q.finishedCount + uint64(len(q.unlocks))
	q.mutex.Unlock()
	if err := commit(ctx, file); err != nil {
		return err
	}
	hasUnlocked := false
	if err := f.waitForLockStore(ctx, func(ctx context.Context) error {
		return f.lockFile(ctx, file.number, func(*openFile) error {
			for unlock := q.dequeue(endCount); unlock != nil; unlock = q.dequeue(endCount) {
				unlock()
				hasUnlocked = true
			}
			return nil
		})
	}); err != nil || !hasUnlocked {
		return err
	}
	return f.waitForUnlocks(ctx, file)
}

// waitForUnlocks returns once other mounts can take the released locks of a file. After a failure, that follows later.
func (f *fileSystem) waitForUnlocks(ctx context.Context, file *openFile) error {
	ctx, cancel := f.applyTimeout(ctx)
	defer cancel()
	return f.lockStore.WaitForUnlocks(ctx, file.number)
}

// commitAndUnlock commits a file and calls unlock with the file locked. After a failure, both follow later.
func (f *fileSystem) commitAndUnlock(ctx context.Context, file *openFile, unlock func()) error {
	file.pendingUnlocks.enqueue(unlock)
	err := f.runPendingUnlocks(ctx, file, f.commitFile)
	if err != nil {
		f.files.acquire(file.number)
		go func() {
			defer f.files.release(file)
			for errors.Is(f.runPendingUnlocks(f.shutdown.aborted, file, f.waitForCommit), context.DeadlineExceeded) {
				time.Sleep(maxLockPollInterval) // After any other failure, the locks end as after a crash.
			}
		}()
	}
	return err
}

// dropLocks releases the selected locks of a locked file.
func (f *fileSystem) dropLocks(file *openFile, isSelected func(lockRecord) bool) {
	if !f.locks.hasLock(file.number, isSelected) {
		return // A stalled storage can hold publication.
	}
	f.locks.publication.RLock()
	defer f.locks.publication.RUnlock()
	removed := f.locks.removeLocks(file.number, isSelected)
	for _, held := range removed {
		f.locks.withdrawWaits(held.owner)
	}
	f.closeUnusedLocks(file)
	for _, held := range removed {
		if lock := file.locks[held.owner]; lock != nil {
			held.Typ = syscall.F_UNLCK
			_ = lock.SetRange(context.Background(), held.getRange()) // After a failure, the lock ends with the owner's last one.
		}
	}
}

// closeUnusedLocks closes the descriptors of the owners that have no lock on a locked file.
func (f *fileSystem) closeUnusedLocks(file *openFile) {
	if len(file.locks) > 0 && len(f.locks.listLocks(file.number)) == 0 {
		file.contents.Load().EndLock()
		file.missesLockRefresh.Store(false)
	}
	for owner, lock := range file.locks {
		if !f.locks.hasLock(file.number, func(held lockRecord) bool { return held.owner == owner }) {
			file.lockGuard.removeOwner(lock)
			lock.Close()
			delete(file.locks, owner)
		}
	}
}

// markClosing tells every mount that the locks of a handle may be about to end. The kernel sends RELEASE after the last
// close(2) has returned, and does not tell which one is the last. After a failure, a contender may get EAGAIN until then.
func (f *fileSystem) markClosing(ctx context.Context, file *openFile, handle uint64) {
	if !f.locks.hasLock(file.number, func(held lockRecord) bool { return held.handle == handle && !held.isProcess }) {
		return
	}
	ctx, cancel := f.applyTimeout(ctx)
	defer cancel()
	_ = f.lockFile(ctx, file.number, func(*openFile) error {
		mark := f.shareMark(file, client.LockSpaceClosing)
		time.AfterFunc(releaseTimeout, func() { closeMark(mark) })
		if file.unmarkClosing(handle); file.closingMarks == nil {
			file.closingMarks = map[uint64]lockfile.Owner{}
		}
		file.closingMarks[handle] = mark
		return nil
	})
}

func (file *openFile) unmarkClosing(handle uint64) {
	closeMark(file.closingMarks[handle])
	delete(file.closingMarks, handle)
}
