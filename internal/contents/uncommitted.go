package contents

import (
	"context"
	"errors"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
)

// A content file has dirtyModeBit while it may have uncommitted bytes past the size, and their writers hold the inode's
// lock in dirtyLockName. A mode bit survives a crash and needs no space. Each method here needs the size lock.
const (
	dirtyModeBit  = 0o100
	dirtyLockName = "dirty.lock"
)

// BeginWrites precedes the writes to content. The caller passes the result to EndWrites after their commit, or closes it.
func (s *Store) BeginWrites(ctx context.Context, number uint64, content *File) (*File, error) {
	lock, err := s.lockInode(ctx, dirtyLockName, number, syscall.F_RDLCK)
	if err == nil {
		_ = content.file.Chmod(fileMode | dirtyModeBit) // Storage without modes keeps the bytes of a crashed mount.
	}
	return lock, err
}

// EndWrites closes lock, and marks content as clean if no other mount has uncommitted bytes in it.
func (s *Store) EndWrites(number uint64, content, lock *File, committedSize uint64) {
	defer lock.Close()
	if lock.SetRangeLock(getInodeLock(number, syscall.F_WRLCK)) != nil {
		return
	}
	if size, err := content.GetSize(); err == nil && size <= committedSize {
		_ = content.file.Chmod(fileMode) // A bit that remains causes an erasure of nothing.
	}
}

// HasAbandonedWrites reports whether content may have bytes that no running mount will commit.
func (s *Store) HasAbandonedWrites(number uint64, content *File) (bool, error) {
	var status unix.Statx_t
	err := unix.Statx(content.descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_MODE, &status)
	if err != nil || status.Mode&0o777 != fileMode|dirtyModeBit {
		return false, err
	}
	isLocked, err := s.isInodeLocked(dirtyLockName, number)
	return err == nil && !isLocked, err
}

// EraseAbandoned removes such bytes, so that an extension reads as zeros. The size lock must be exclusive.
func (s *Store) EraseAbandoned(ctx context.Context, fileSystem *client.FileSystem, number uint64) error {
	content, err := s.Open(number)
	if errors.Is(err, syscall.ENOENT) {
		return nil
	} else if err != nil {
		return err
	}
	defer content.Close()
	if isAbandoned, err := s.HasAbandonedWrites(number, content); !isAbandoned {
		return err
	}
	// The new change time fences a commit that is still in flight.
	info, err := fileSystem.LsetAttrAt(ctx, number, "", client.AttributeChange{Fields: client.FieldOpenForWrite})
	if err != nil {
		return err
	}
	if err := s.Shrink(number, info.Attributes.Size); err != nil {
		return err
	}
	return content.file.Chmod(fileMode)
}
