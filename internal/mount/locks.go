package mount

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/mount/lockfile"
)

// maxLockPollInterval bounds the delay between the attempts of a blocking lock request.
const maxLockPollInterval = 50 * time.Millisecond

const hintTimeout = time.Second

// Once an exclusive request has waited for starvationTimeout, each blocking shared request for that file first waits for
// readerDelay. It cannot wait for the writer, which may itself wait for another lock of that reader.
const starvationTimeout, readerDelay = time.Second, 250 * time.Millisecond

// lockOwner is a process for fcntl(2), or an open file description for flock(2) and F_OFD_SETLK.
type lockOwner struct {
	id                     uint64
	isFlock, isDescription bool
}

// parseLockRequest identifies an open file description by its handle, because the kernel reuses in.Owner before the
// RELEASE of its former handle arrives.
func (c call) parseLockRequest(in *fuse.LkIn) lockRecord {
	request := lockRecord{FileLock: in.Lk, number: in.NodeId, handle: in.Fh, owner: lockOwner{id: in.Owner}, uid: in.Uid}
	if in.LkFlags&fuse.LK_FLOCK != 0 {
		request.owner = lockOwner{id: in.Fh, isFlock: true}
	} else if current, _ := c.readSystemCall(); current.number == unix.SYS_FCNTL {
		command := uint32(current.arguments[1])
		if request.isProcess = command < unix.F_OFD_GETLK || command > unix.F_OFD_SETLKW; !request.isProcess {
			request.owner = lockOwner{id: in.Fh, isDescription: true}
		}
	}
	return request
}

// applyToLocks calls action with the file locked, and with the descriptor that holds the locks of request.owner. action may outlast
// the call, and what it grants then is released again.
func (f *fileSystem) applyToLocks(ctx context.Context, file *openFile, request lockRecord, action func(context.Context, lockfile.Owner) error) error {
	if f.contents == nil {
		return syscall.ENOLCK
	}
	// As on NFS, a lock request publishes this mount's writes first. The pending unlocks follow that commit.
	if err := f.runPendingUnlocks(ctx, file, f.commitFile); err != nil {
		return err
	}
	_, err := callLockStore(ctx, f, func(ctx context.Context, deliver func(struct{}, error) bool) {
		if err := f.lockFile(ctx, file.number, func(*openFile) error {
			lock, err := f.findOrOpenOwner(ctx, file, request)
			if err != nil {
				return err
			}
			former := f.locks.listLocks(file.number)
			ctx, cancel := f.applyTimeout(ctx)
			defer cancel()
			err = action(ctx, lock)
			f.closeUnusedLocks(file)
			if !deliver(struct{}{}, err) && err == nil && !slices.Equal(former, f.locks.listLocks(file.number)) {
				f.undoGrant(lock, request, former)
				f.closeUnusedLocks(file)
			}
			return nil
		}); err != nil {
			deliver(struct{}{}, err)
		}
	})
	return err
}

// findOrOpenOwner needs the lock of file, which may have been closed once ctx has ended.
func (f *fileSystem) findOrOpenOwner(ctx context.Context, file *openFile, request lockRecord) (lockfile.Owner, error) {
	if err := ctx.Err(); err != nil || file.locks[request.owner] != nil {
		return file.locks[request.owner], err
	}
	lock, err := f.openProgramLock(file, request.uid)
	if err != nil {
		return nil, err
	}
	if file.locks == nil {
		file.locks = map[lockOwner]lockfile.Owner{}
	}
	file.locks[request.owner] = lock
	return lock, nil
}

func (f *fileSystem) openLockFile(file *openFile) (lockfile.Owner, error) {
	shared := file.contents.Load()
	if shared == nil {
		return nil, syscall.ENOLCK
	}
	return f.lockStore.Open(file.number, shared.Info().Contents.Generation)
}

// openProgramLock is openLockFile for an owner that lasts as long as a program of uid keeps it.
func (f *fileSystem) openProgramLock(file *openFile, uid uint32) (lockfile.Owner, error) {
	directory, isDirectory := f.lockStore.(lockfile.Directory)
	if shared := file.contents.Load(); isDirectory && shared != nil {
		return directory.OpenForUser(uid, file.number, shared.Info().Contents.Generation)
	}
	return f.openLockFile(file)
}

// acquireMark returns a new owner that holds the mark of space.
func (f *fileSystem) acquireMark(ctx context.Context, file *openFile, space client.LockSpace, lockType int16) (lockfile.Owner, error) {
	lock, err := f.openLockFile(file)
	if err == nil {
		if err = lock.SetRange(ctx, lockfile.Range{Space: space, Type: lockType}); err != nil {
			lock.Close()
			return nil, err
		}
	}
	return lock, err
}

// closeMark accepts nil. After hintTimeout, the mark ends in the background.
func closeMark(mark lockfile.Owner) {
	if mark != nil {
		waitBriefly(mark.Close)
	}
}

// newHintContext bounds a request to the lockfile.Store whose failure changes no result.
func (f *fileSystem) newHintContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(f.shutdown.aborted, hintTimeout)
}

// shareMark returns nil after a failure.
func (f *fileSystem) shareMark(file *openFile, space client.LockSpace) lockfile.Owner {
	ctx, cancel := f.newHintContext()
	defer cancel()
	mark, _ := callLockStore(ctx, f, func(ctx context.Context, deliver func(lockfile.Owner, error) bool) {
		if mark, err := f.acquireMark(ctx, file, space, syscall.F_RDLCK); !deliver(mark, err) {
			closeMark(mark)
		}
	})
	return mark
}

// hasMark reports whether any mount holds the mark of space.
func (f *fileSystem) hasMark(file *openFile, space client.LockSpace) bool {
	ctx, cancel := f.newHintContext()
	defer cancel()
	var conflict lockfile.Range
	return f.waitForLockStore(ctx, func(ctx context.Context) error {
		lock, err := f.openLockFile(file)
		if err == nil {
			defer lock.Close()
			conflict, err = lock.FindRange(ctx, lockfile.Range{Space: space, Type: syscall.F_WRLCK})
		}
		return err
	}) == nil && conflict.Type != syscall.F_UNLCK
}

// GetLk implements fuse.RawFileSystem.
func (f *fileSystem) GetLk(interrupt <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) (status fuse.Status) {
	f.repeatWhileClosing(in, func() bool {
		status = f.findConflict(interrupt, in, out)
		return status.Ok() && out.Lk.Typ != syscall.F_UNLCK
	})
	return status
}

func (f *fileSystem) findConflict(interrupt <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(c call) error {
		request := c.parseLockRequest(in)
		var conflict lockfile.Range
		err := f.applyToLocks(c.ctx, f.files.find(in.NodeId), request, func(ctx context.Context, lock lockfile.Owner) (err error) {
			conflict, err = lock.FindRange(ctx, request.getRange())
			return err
		})
		if err == nil {
			out.Lk = fuse.FileLock{Typ: uint32(conflict.Type), Start: conflict.Start, End: conflict.End}
			out.Lk.Pid = f.locks.findProcessID(request, out.Lk)
		}
		return err
	})
}

// SetLk implements fuse.RawFileSystem.
func (f *fileSystem) SetLk(interrupt <-chan struct{}, in *fuse.LkIn) (status fuse.Status) {
	f.repeatWhileClosing(in, func() bool {
		status = f.attemptLock(interrupt, in, false)
		return status == fuse.EAGAIN
	})
	return status
}

// repeatWhileClosing repeats a request whose conflict may be the lock of a closed descriptor.
func (f *fileSystem) repeatWhileClosing(in *fuse.LkIn, attempt func() (hasConflict bool)) {
	hasConflict := attempt()
	for deadline, isClosing := time.Now().Add(releaseTimeout), true; hasConflict && isClosing; hasConflict = attempt() {
		if isClosing = time.Now().Before(deadline) && f.hasMark(f.files.find(in.NodeId), client.LockSpaceClosing); isClosing {
			time.Sleep(time.Millisecond)
		}
	}
}

// attemptLock returns EAGAIN on a conflict. If isBlocking is set, the caller must call removeWaiter.
func (f *fileSystem) attemptLock(interrupt <-chan struct{}, in *fuse.LkIn, isBlocking bool) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(c call) error {
		request, file := c.parseLockRequest(in), f.files.find(in.NodeId)
		isOwnWriteLock := func(held lockRecord) bool { return held.owner == request.owner && held.Typ == syscall.F_WRLCK }
		if request.Typ != syscall.F_WRLCK && file.hasCachedPages.Load() && f.locks.hasLock(file.number, isOwnWriteLock) {
			f.loop.invalidateInode(c.nodeID, true) // The kernel writes the pages of shared mappings.
		}
		file.endSplitAppend(file.splitAppend.Load())
		if request.Typ == syscall.F_UNLCK && f.contents != nil {
			return f.clearLock(c.ctx, file, request)
		}
		err := f.applyToLocks(c.ctx, file, request, func(ctx context.Context, lock lockfile.Owner) error {
			if err := f.claimSQLiteIndex(ctx, file, &request.FileLock); err != nil {
				return err
			}
			return f.acquireLock(ctx, file, lock, request)
		})
		if err == nil || errors.Is(err, syscall.EAGAIN) {
			_ = f.waitForUnlocks(c.ctx, file) // A downgrade, and a conversion that fails, end a lock.
		}
		if err == nil {
			file.permissions.waitForRefresh(c)
			f.refreshKernel(c, file)
		} else if errors.Is(err, syscall.EAGAIN) && isBlocking && request.isProcess && f.locks.addWaiter(in, request) {
			return syscall.EDEADLK
		}
		return err
	})
}

// acquireLock serves a request on a locked file.
func (f *fileSystem) acquireLock(ctx context.Context, file *openFile, lock lockfile.Owner, request lockRecord) error {
	if err := file.lockGuard.checkGrant(); err != nil {
		return err
	}
	err := f.setLock(ctx, lock, request)
	if errors.Is(err, syscall.EAGAIN) && request.owner.isFlock {
		request.Typ = syscall.F_UNLCK // As on a local disk, a conversion that fails releases the lock, so two cannot deadlock.
		return cmp.Or(f.setLock(ctx, lock, request), err)
	}
	if err == nil {
		f.recordGrant(file, lock, request.Typ == syscall.F_WRLCK)
	}
	return err
}

// clearLock serves an unlock, which takes effect later if it is interrupted or times out.
func (f *fileSystem) clearLock(ctx context.Context, file *openFile, request lockRecord) error {
	var unlockError error
	if err := f.commitAndUnlock(ctx, file, func() {
		if lock := file.locks[request.owner]; lock != nil {
			unlockError = f.setLock(ctx, lock, request)
			f.closeUnusedLocks(file)
		}
	}); err != nil {
		return err
	}
	// The next holder will not see writes that the commit has lost. Programs ignore this result, so the loss stays for takeLoss.
	if w, found := f.writers.get(request.handle); found {
		return cmp.Or(unlockError, w.recordResult(w.GetLoss()))
	}
	return unlockError
}

func (f *fileSystem) setLock(ctx context.Context, lock lockfile.Owner, request lockRecord) error {
	if request.Typ != syscall.F_WRLCK && f.locks.hasLock(request.number, func(held lockRecord) bool {
		return held.owner == request.owner && held.Typ != request.Typ && held.overlaps(request)
	}) {
		defer f.locks.beginRelease(&request)()
	}
	err := lock.SetRange(ctx, request.getRange())
	if err == nil {
		f.locks.applyRequest(request)
	}
	return err
}

// SetLkw implements fuse.RawFileSystem. Any signal interrupts it, as on a local file system.
func (f *fileSystem) SetLkw(interrupt <-chan struct{}, in *fuse.LkIn) fuse.Status {
	defer f.locks.removeWaiter(in)
	var waitingMark lockfile.Owner
	var detector deadlockDetector
	defer func() {
		detector.stop(f)
		closeMark(waitingMark)
	}()
	file, start := f.files.find(in.NodeId&^aliasMask), time.Now()
	for delay := time.Millisecond; ; delay = min(2*delay, maxLockPollInterval) {
		isYielding := in.Lk.Typ == syscall.F_RDLCK && time.Since(start) < readerDelay && f.hasMark(file, client.LockSpaceWaitingWriter)
		if !isYielding {
			if status := f.attemptLock(interrupt, in, true); status != fuse.EAGAIN {
				return status
			}
			if detector.isDeadlocked(f, in, time.Since(start)) {
				return fuse.Status(syscall.EDEADLK)
			}
		}
		if in.Lk.Typ == syscall.F_WRLCK && waitingMark == nil && time.Since(start) > starvationTimeout {
			waitingMark = f.shareMark(file, client.LockSpaceWaitingWriter) // The next attempt repeats a failure.
		}
		select {
		case <-interrupt:
			return fuse.EINTR
		case <-f.loop.ended:
			return fuse.EINTR
		case <-time.After(delay):
		}
	}
}
