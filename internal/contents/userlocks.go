package contents

import (
	"context"
	"errors"
	"os"
	"syscall"
)

const closingLockName = "closing.lock"

// LockClosing makes IsClosing true for an inode until the result is closed.
func (s *Store) LockClosing(ctx context.Context, number uint64) (*File, error) {
	return s.lockInode(ctx, closingLockName, number, syscall.F_RDLCK)
}

// IsClosing reports whether any mount expects a program's lock on an inode to end.
func (s *Store) IsClosing(number uint64) bool {
	isClosing, _ := s.isInodeLocked(closingLockName, number)
	return isClosing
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
