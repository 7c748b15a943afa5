package mount

import (
	"cmp"
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/mount/contents"
)

// A lock is a lock on the content file, so the shared storage arbitrates between mounts and releases the
// locks of one that crashes.

// maxLockPollInterval bounds the delay between the attempts of a blocking lock request.
const maxLockPollInterval = 50 * time.Millisecond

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
	request := lockRecord{FileLock: in.Lk, number: in.NodeId, handle: in.Fh, owner: lockOwner{id: in.Owner}}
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

// applyToLocks calls action with the descriptor of the content file that holds the locks of request.owner.
func (f *fileSystem) applyToLocks(ctx context.Context, request lockRecord, action func(*contents.File) error) error {
	if f.store == nil {
		return syscall.ENOLCK
	}
	return f.lockFile(ctx, request.number, func(file *openFile) error {
		// As on NFS, a lock request publishes this mount's writes first. That also runs the pending unlocks.
		if _, _, err := f.commitFile(ctx, file); err != nil {
			return err
		}
		if file.locks[request.owner] == nil {
			content, err := f.openForLocks(ctx, file)
			if err != nil {
				return err
			}
			if file.locks == nil {
				file.locks = map[lockOwner]*contents.File{}
			}
			file.locks[request.owner] = content
		}
		file.pendingDiscardChecks.Add(1)
		return action(file.locks[request.owner])
	})
}

// openForLocks returns a new descriptor of the contents of a locked file.
func (f *fileSystem) openForLocks(ctx context.Context, file *openFile) (*contents.File, error) {
	if _, err := f.ensureContents(ctx, file); errors.Is(err, syscall.EROFS) && !file.hasLayout {
		return f.store.CreateForLocks(file.number)
	} else if errors.Is(err, errUnstored) {
		return f.store.OpenPlaceholder(file.number)
	} else if err != nil && !contents.IsMismatch(err) {
		return nil, err
	}
	return f.store.Open(file.number)
}

// GetLk implements fuse.RawFileSystem.
func (f *fileSystem) GetLk(interrupt <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(c call) error {
		request := c.parseLockRequest(in)
		return f.applyToLocks(c.ctx, request, func(content *contents.File) error {
			var lock syscall.Flock_t
			in.Lk.ToFlockT(&lock)
			lock, err := content.FindRangeLock(lock)
			out.Lk.FromFlockT(&lock)
			out.Lk.Pid = f.locks.findProcessID(request, out.Lk)
			return err
		})
	})
}

// SetLk implements fuse.RawFileSystem. It repeats a request whose conflict may be the lock of a closed descriptor.
func (f *fileSystem) SetLk(interrupt <-chan struct{}, in *fuse.LkIn) fuse.Status {
	status := f.attemptLock(interrupt, in, false)
	for deadline, isClosing := time.Now().Add(releaseTimeout), true; status == fuse.EAGAIN && isClosing; {
		if isClosing = time.Now().Before(deadline) && f.store.IsClosing(in.NodeId); isClosing {
			time.Sleep(time.Millisecond)
		}
		status = f.attemptLock(interrupt, in, false)
	}
	return status
}

// attemptLock returns EAGAIN on a conflict. If isBlocking is set, the caller must call removeWaiter.
func (f *fileSystem) attemptLock(interrupt <-chan struct{}, in *fuse.LkIn, isBlocking bool) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(c call) error {
		request, file := c.parseLockRequest(in), f.files.find(in.NodeId)
		isOwnWriteLock := func(held lockRecord) bool { return held.owner == request.owner && held.Typ == syscall.F_WRLCK }
		if request.Typ != syscall.F_WRLCK && file.hasCachedPages.Load() && f.locks.hasLock(file.number, isOwnWriteLock) {
			f.loop.invalidateInode(c.nodeID, true) // The kernel writes the pages of shared mappings.
		}
		if request.Typ == syscall.F_UNLCK && f.store != nil {
			return f.clearLock(c.ctx, file, request)
		}
		err := f.applyToLocks(c.ctx, request, func(content *contents.File) error {
			if err := f.claimSQLiteIndex(file, &in.Lk); err != nil {
				return err
			}
			return f.setLock(content, request)
		})
		if err == nil {
			err = file.revalidateContents()
			file.permissions.waitForRefresh(c)
			f.refreshKernel(c, file)
		} else if errors.Is(err, syscall.EAGAIN) && isBlocking && request.isProcess && f.locks.addWaiter(in, request) {
			return syscall.EDEADLK
		}
		return err
	})
}

// clearLock serves an unlock, which takes effect later if it is interrupted or times out.
func (f *fileSystem) clearLock(ctx context.Context, file *openFile, request lockRecord) error {
	var unlockError error
	return f.commitAndUnlock(ctx, file, func() {
		if content := file.locks[request.owner]; content != nil {
			unlockError = f.setLock(content, request)
		}
	}, func(commitError error) error { return cmp.Or(commitError, unlockError) })
}

func (f *fileSystem) setLock(content *contents.File, request lockRecord) error {
	f.locks.publication.RLock()
	defer f.locks.publication.RUnlock()
	if request.Typ != syscall.F_WRLCK && f.locks.hasLock(request.number, func(held lockRecord) bool {
		return held.owner == request.owner && held.Typ != request.Typ && held.overlaps(request)
	}) {
		f.locks.withdrawWaits(request.owner)
	}
	err := setStoredLock(content, request)
	if err == nil {
		f.locks.applyRequest(request)
	}
	return err
}

func setStoredLock(content *contents.File, request lockRecord) error {
	if request.owner.isFlock {
		return content.SetFileLock(getFlockOperation(request.Typ))
	}
	var lock syscall.Flock_t
	request.ToFlockT(&lock)
	return content.SetRangeLock(lock)
}

// SetLkw implements fuse.RawFileSystem. Any signal interrupts it, as on a local file system.
func (f *fileSystem) SetLkw(interrupt <-chan struct{}, in *fuse.LkIn) fuse.Status {
	defer f.locks.removeWaiter(in)
	var waitingLock *contents.File
	var detector deadlockDetector
	defer func() {
		f.locks.withdrawWait(detector.waiter)
		if waitingLock != nil {
			waitingLock.Close()
		}
	}()
	number, start := in.NodeId&^aliasMask, time.Now()
	for delay := time.Millisecond; ; delay = min(2*delay, maxLockPollInterval) {
		isYielding := in.Lk.Typ == syscall.F_RDLCK && f.store != nil && time.Since(start) < readerDelay && f.store.HasWaitingWriter(number)
		if !isYielding {
			if status := f.attemptLock(interrupt, in, true); status != fuse.EAGAIN {
				return status
			}
			if detector.isDeadlocked(f, in, time.Since(start)) {
				return fuse.Status(syscall.EDEADLK)
			}
		}
		if in.Lk.Typ == syscall.F_WRLCK && waitingLock == nil && time.Since(start) > starvationTimeout {
			waitingLock, _ = f.store.LockWaiting(context.Background(), number) // The next attempt repeats a failure.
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

func getFlockOperation(lockType uint32) int {
	switch lockType {
	case syscall.F_RDLCK:
		return syscall.LOCK_SH
	case syscall.F_WRLCK:
		return syscall.LOCK_EX
	}
	return syscall.LOCK_UN
}
