package mount

import (
	"errors"
	"maps"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/internal/contents"
)

// A lock is a lock on the content file, so the shared storage arbitrates between mounts and releases the
// locks of one that crashes.

// maxLockPollInterval bounds the delay between the attempts of a blocking lock request.
const maxLockPollInterval = 50 * time.Millisecond

// lockOwner is a process for fcntl(2), or an open file description for flock(2) and F_OFD_SETLK.
type lockOwner struct {
	id      uint64
	isFlock bool
}

// heldLocks is a separate descriptor of the content file, which holds the locks of one owner.
type heldLocks struct {
	content *contents.File
	// handle is the descriptor through which the owner locked last. The late RELEASE of an earlier one must not end the locks.
	handle uint64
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

// applyToLocks calls action with the descriptor of the request's owner.
func (f *fileSystem) applyToLocks(interrupt <-chan struct{}, in *fuse.LkIn, action func(*contents.File) error) fuse.Status {
	if f.store == nil {
		return fuse.Status(syscall.ENOLCK)
	}
	owner := lockOwner{id: in.Owner, isFlock: in.LkFlags&fuse.LK_FLOCK != 0}
	if owner.isFlock {
		owner.id = in.Fh // The kernel reuses in.Owner before the RELEASE of its former handle arrives.
	}
	return f.serve(interrupt, &in.InHeader, func(c call) error {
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
				file.locks[owner] = &heldLocks{content: content, handle: in.Fh}
			}
			file.locks[owner].handle = in.Fh
			// As on NFS, a lock request publishes this mount's writes first.
			if _, _, err := f.commitFile(c.ctx, file); err != nil {
				return err
			}
			file.pendingDiscardChecks.Add(1)
			return action(file.locks[owner].content)
		})
	})
}

// GetLk implements fuse.RawFileSystem. The process id of a conflicting lock is not known.
func (f *fileSystem) GetLk(interrupt <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	return f.applyToLocks(interrupt, in, func(content *contents.File) error {
		var lock syscall.Flock_t
		in.Lk.ToFlockT(&lock)
		lock, err := content.FindRangeLock(lock)
		out.Lk.FromFlockT(&lock)
		out.Lk.Pid = 0
		return err
	})
}

// SetLk implements fuse.RawFileSystem.
func (f *fileSystem) SetLk(interrupt <-chan struct{}, in *fuse.LkIn) fuse.Status {
	nodeID := in.NodeId // serve removes the alias.
	if in.Lk.Typ != syscall.F_WRLCK {
		f.loop.invalidateInode(nodeID, true) // The kernel writes back the pages of shared mappings.
	}
	status := f.applyToLocks(interrupt, in, func(content *contents.File) error {
		if in.LkFlags&fuse.LK_FLOCK != 0 {
			return content.SetFileLock(getFlockOperation(in.Lk.Typ))
		}
		var lock syscall.Flock_t
		in.Lk.ToFlockT(&lock)
		return content.SetRangeLock(lock)
	})
	if status.Ok() && in.Lk.Typ != syscall.F_UNLCK {
		// The new holder must see the writes of the last one.
		f.loop.invalidateInode(nodeID, true)
	}
	return status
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
