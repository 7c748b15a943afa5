package mount

import (
	"errors"
	"maps"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/contents"
)

// A lock is a lock on the content file, so the shared storage arbitrates between mounts and releases the
// locks of one that crashes.

// maxLockPollInterval bounds the delay between the attempts of a blocking lock request.
const maxLockPollInterval = 50 * time.Millisecond

// lockOwner is a process for fcntl(2), or an open file description for flock(2) and F_OFD_SETLK.
type lockOwner struct {
	id                     uint64
	isFlock, isDescription bool
}

// heldLocks is a separate descriptor of the content file, which holds the locks of one owner.
type heldLocks struct {
	content *contents.File
	// handle is the descriptor through which the owner locked last. The late RELEASE of an earlier one must not end the locks.
	handle           uint64
	mayHoldWriteLock bool
}

// dropLocks releases the locks of the selected owners of a locked file.
func (file *openFile) dropLocks(isSelected func(lockOwner, *heldLocks) bool) {
	maps.DeleteFunc(file.locks, func(owner lockOwner, held *heldLocks) bool {
		if !isSelected(owner, held) {
			return false
		}
		held.content.Close()
		return true
	})
}

// getLockOwner identifies an open file description by its handle, because the kernel reuses in.Owner before the RELEASE
// of its former handle arrives.
func (c call) getLockOwner(in *fuse.LkIn) lockOwner {
	if in.LkFlags&fuse.LK_FLOCK != 0 {
		return lockOwner{id: in.Fh, isFlock: true}
	}
	current, _ := c.readSystemCall()
	if command := uint32(current.arguments[1]); current.number == unix.SYS_FCNTL && command >= unix.F_OFD_GETLK && command <= unix.F_OFD_SETLKW {
		return lockOwner{id: in.Fh, isDescription: true}
	}
	return lockOwner{id: in.Owner}
}

// applyToLocks calls action with the locks of owner.
func (f *fileSystem) applyToLocks(c call, in *fuse.LkIn, owner lockOwner, action func(*heldLocks) error) error {
	if f.store == nil {
		return syscall.ENOLCK
	}
	return f.lockFile(c.ctx, in.NodeId, func(file *openFile) error {
		if file.locks[owner] == nil {
			if _, err := f.ensureContents(c.ctx, file); errors.Is(err, syscall.EROFS) {
				return syscall.ENOLCK
			} else if err != nil {
				return err
			}
			content, err := f.store.Open(file.number)
			if err != nil {
				return err
			}
			if file.locks == nil {
				file.locks = map[lockOwner]*heldLocks{}
			}
			file.locks[owner] = &heldLocks{content: content}
		}
		file.locks[owner].handle = in.Fh
		// As on NFS, a lock request publishes this mount's writes first.
		if _, _, err := f.commitFile(c.ctx, file); err != nil {
			return err
		}
		file.pendingDiscardChecks.Add(1)
		return action(file.locks[owner])
	})
}

// GetLk implements fuse.RawFileSystem. The process id of a conflicting lock is not known.
func (f *fileSystem) GetLk(interrupt <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(c call) error {
		return f.applyToLocks(c, in, c.getLockOwner(in), func(held *heldLocks) error {
			var lock syscall.Flock_t
			in.Lk.ToFlockT(&lock)
			lock, err := held.content.FindRangeLock(lock)
			out.Lk.FromFlockT(&lock)
			out.Lk.Pid = 0
			return err
		})
	})
}

// SetLk implements fuse.RawFileSystem.
func (f *fileSystem) SetLk(interrupt <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(c call) error {
		owner, file := c.getLockOwner(in), f.files.find(in.NodeId)
		if in.Lk.Typ != syscall.F_WRLCK && file.hasCachedPages.Load() {
			if err := f.writeBackPages(c, in, owner); err != nil {
				return err
			}
		}
		err := f.applyToLocks(c, in, owner, func(held *heldLocks) error {
			if err := f.claimSQLiteIndex(file, &in.Lk); err != nil {
				return err
			}
			return held.setLock(in)
		})
		if err == nil && in.Lk.Typ != syscall.F_UNLCK {
			f.refreshKernel(c.ctx, c.nodeID, file)
		}
		return err
	})
}

// writeBackPages makes the kernel write the pages of shared mappings, if owner may hold a write lock.
func (f *fileSystem) writeBackPages(c call, in *fuse.LkIn, owner lockOwner) error {
	mayHoldWriteLock := false
	err := f.applyToLocks(c, in, owner, func(held *heldLocks) error {
		mayHoldWriteLock = held.mayHoldWriteLock
		return nil
	})
	if mayHoldWriteLock {
		f.loop.invalidateInode(c.nodeID, true)
	}
	return err
}

func (held *heldLocks) setLock(in *fuse.LkIn) (err error) {
	var lock syscall.Flock_t
	if in.LkFlags&fuse.LK_FLOCK != 0 {
		err = held.content.SetFileLock(getFlockOperation(in.Lk.Typ))
	} else {
		in.Lk.ToFlockT(&lock)
		err = held.content.SetRangeLock(lock)
	}
	if isWriteLock := in.Lk.Typ == syscall.F_WRLCK; err == nil && (isWriteLock || lock.Start == 0 && lock.Len == 0) {
		held.mayHoldWriteLock = isWriteLock
	}
	return err
}

// SetLkw implements fuse.RawFileSystem. Any signal interrupts it, as on a local file system.
func (f *fileSystem) SetLkw(interrupt <-chan struct{}, in *fuse.LkIn) fuse.Status {
	for delay := time.Millisecond; ; delay = min(2*delay, maxLockPollInterval) {
		if status := f.SetLk(interrupt, in); status != fuse.EAGAIN {
			return status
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
