package contents

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// The mounts' own locks are bytes of separate files, because programs may lock any range of a content file.

const (
	sizeLockName = "size.lock"
	// priorityLockName is held while a mount waits for an exclusive size lock, to which fcntl(2) gives no priority.
	priorityLockName = "priority.lock"
)

func getInodeLock(number uint64, lockType int16) syscall.Flock_t {
	return syscall.Flock_t{Type: lockType, Start: int64(number % math.MaxInt64), Len: 1}
}

// LockSize waits for the size lock of an inode, which orders the changes of its size and of its content file among all
// mounts. lockType is F_RDLCK or F_WRLCK. Closing the result releases the lock. See journal/size-protocol.md.
func (s *Store) LockSize(ctx context.Context, number uint64, lockType int16) (*File, error) {
	if err := s.CheckRollback(); err != nil {
		return nil, err
	}
	s.hasChanges.Store(true)
	isQueued := lockType == syscall.F_WRLCK
	if !isQueued {
		isQueued, _ = s.isInodeLocked(priorityLockName, number)
	}
	if isQueued {
		if lock, err := s.lockInode(ctx, priorityLockName, number, lockType); err == nil {
			defer lock.Close()
		} else if ctx.Err() != nil { // Another failure, as on full storage, only loses the priority.
			return nil, err
		}
	}
	return s.lockInode(ctx, sizeLockName, number, lockType)
}

// isInodeLocked reports whether any mount holds the lock of an inode in the lock file name.
func (s *Store) isInodeLocked(name string, number uint64) (bool, error) {
	flags := os.O_RDWR | os.O_CREATE
	if s.isReadOnly {
		flags = os.O_RDONLY
	}
	file, err := openFile(filepath.Join(s.directory, name), flags)
	if err != nil {
		return false, err
	}
	defer file.Close()
	conflict, err := file.FindRangeLock(getInodeLock(number, syscall.F_WRLCK))
	return err == nil && conflict.Type != syscall.F_UNLCK, err
}

func (s *Store) lockInode(ctx context.Context, name string, number uint64, lockType int16) (*File, error) {
	file, err := openFile(filepath.Join(s.directory, name), os.O_RDWR|os.O_CREATE)
	if err != nil {
		return nil, err
	}
	lock := getInodeLock(number, lockType)
	if err = file.SetRangeLock(lock); errors.Is(err, syscall.EAGAIN) {
		// Polling would starve behind a mount that appends continuously.
		result := make(chan error, 1)
		go func() { result <- file.waitForRangeLock(lock) }()
		select {
		case err = <-result:
		case <-ctx.Done():
			go func() { _ = errors.Join(<-result, file.Close()) }()
			return nil, context.Cause(ctx)
		}
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (f *File) waitForRangeLock(lock syscall.Flock_t) error {
	for {
		if err := syscall.FcntlFlock(uintptr(f.descriptor), unix.F_OFD_SETLKW, &lock); !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}

// TryLockMapping takes the exclusive lock of an inode that programs use as shared memory, or fails with EAGAIN. Closing
// the result releases the lock.
func (s *Store) TryLockMapping(number uint64) (*File, error) {
	file, err := openFile(filepath.Join(s.directory, "mapping.lock"), os.O_RDWR|os.O_CREATE)
	if err != nil {
		return nil, err
	}
	if err := file.SetRangeLock(getInodeLock(number, syscall.F_WRLCK)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
