package contents

import (
	"context"
	"errors"
	"os"
	"syscall"
)

const (
	closingLockName = "closing.lock"
	waitingLockName = "waiting.lock"
)

// LockClosing makes IsClosing true for an inode until the result is closed.
func (s *Store) LockClosing(ctx context.Context, number uint64) (*File, error) {
	return s.lockInode(ctx, closingLockName, number, syscall.F_RDLCK)
}

// IsClosing reports whether any mount expects a program's lock on an inode to end.
func (s *Store) IsClosing(number uint64) bool {
	isClosing, _ := s.isInodeLocked(closingLockName, number)
	return isClosing
}

// LockWaiting makes HasWaitingWriter true for an inode until the result is closed.
func (s *Store) LockWaiting(ctx context.Context, number uint64) (*File, error) {
	return s.lockInode(ctx, waitingLockName, number, syscall.F_RDLCK)
}

// HasWaitingWriter reports whether a program on any mount has long waited for an exclusive lock on an inode.
func (s *Store) HasWaitingWriter(number uint64) bool {
	isWaiting, _ := s.isInodeLocked(waitingLockName, number)
	return isWaiting
}

// CreateForLocks gives a read-only store the content file of an inode without a layout. The file remains, empty, if
// the inode is deleted without one.
func (s *Store) CreateForLocks(number uint64) (*File, error) {
	file, err := (&Store{directory: s.directory}).create(number)
	if errors.Is(err, syscall.EROFS) || errors.Is(err, os.ErrPermission) {
		err = syscall.ENOLCK
	}
	return file, err
}
