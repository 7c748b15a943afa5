package contents

import (
	"context"
	"errors"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
)

// The mode of a content file counts the mounts that may have uncommitted bytes past the size, and those that still run
// hold the inode's lock in dirtyLockName. A mode survives a crash and needs no space. Each method here needs the size lock.
const (
	dirtyLockName = "dirty.lock"
	// modeLockName orders the changes of the count.
	modeLockName = "mode.lock"
	// maxWriterCount also stands for any higher count.
	maxWriterCount = len(modeByWriterCount) - 1
)

// modeByWriterCount uses only the execute bits, which give no access.
var modeByWriterCount = [...]os.FileMode{fileMode, 0o700, 0o610, 0o710, 0o601, 0o701, 0o611, 0o711}

func (f *File) getWriterCount() (int, error) {
	var status unix.Statx_t
	err := unix.Statx(f.descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_MODE, &status)
	return max(0, slices.Index(modeByWriterCount[:], os.FileMode(status.Mode).Perm())), err
}

func (s *Store) updateWriterCount(ctx context.Context, number uint64, content *File, update func(count int) int) error {
	lock, err := s.lockInode(ctx, modeLockName, number, syscall.F_WRLCK)
	if err != nil {
		return err
	}
	defer lock.Close()
	count, err := content.getWriterCount()
	if err == nil {
		_ = content.file.Chmod(modeByWriterCount[update(count)]) // Storage without modes keeps the bytes of a crashed mount.
	}
	return err
}

// BeginWrites precedes the writes to content. The caller passes the result to EndWrites after their commit, or closes it.
func (s *Store) BeginWrites(ctx context.Context, number uint64, content *File) (*File, error) {
	lock, err := s.lockInode(ctx, dirtyLockName, number, syscall.F_RDLCK)
	if err != nil {
		return nil, err
	}
	if err := s.updateWriterCount(ctx, number, content, func(count int) int { return min(count+1, maxWriterCount) }); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// EndWrites closes lock. Bytes past committedSize do not show a crash: a mount of the first release is not counted.
// It reports whether it has removed a crashed mount from the count.
func (s *Store) EndWrites(ctx context.Context, number uint64, content, lock *File, committedSize uint64) (hadCrash bool) {
	defer lock.Close()
	// After a failure, the next writer erases what is past the size.
	_ = s.updateWriterCount(ctx, number, content, func(count int) int {
		if count > 1 && lock.SetRangeLock(getInodeLock(number, syscall.F_WRLCK)) == nil {
			if size, err := content.GetSize(); err == nil && size <= committedSize {
				hadCrash = true
				return 0
			}
		}
		if count == maxWriterCount {
			return count
		}
		return max(0, count-1)
	})
	return hadCrash
}

// HasOtherWriters reports whether another mount, running or crashed, may have uncommitted writes. ownLock is nil, or the
// result of the caller's BeginWrites.
func (f *File) HasOtherWriters(ownLock *File) (bool, error) {
	count, err := f.getWriterCount()
	return count > 1 || count == 1 && ownLock == nil, err
}

// HasAbandonedWrites reports whether content may have bytes that no running mount will commit.
func (s *Store) HasAbandonedWrites(number uint64, content *File) (bool, error) {
	if count, err := content.getWriterCount(); err != nil || count == 0 {
		return false, err
	}
	isLocked, err := s.isInodeLocked(dirtyLockName, number)
	return err == nil && !isLocked, err
}

// HasBytesToErase is HasAbandonedWrites, but also counts bytes past the size that were uncommitted in a restored dump.
func (s *Store) HasBytesToErase(ctx context.Context, fileSystem *client.FileSystem, number uint64, content *File) (bool, error) {
	own := s.findOwnRestore()
	if isAbandoned, err := s.HasAbandonedWrites(number, content); isAbandoned || err != nil || own == nil {
		return isAbandoned, err
	}
	stored, err := content.file.Stat()
	if err != nil || stored.ModTime().UnixNano() > own.Start || s.isNewerThanDump(stored) {
		return false, err
	}
	if isLocked, err := s.isInodeLocked(dirtyLockName, number); isLocked || err != nil {
		return false, err
	}
	info, err := fileSystem.LstatAt(ctx, number, "")
	if err != nil {
		return false, err
	}
	end, err := fetchCommittedEnd(ctx, fileSystem, number, info.Attributes)
	return err == nil && uint64(stored.Size()) > end, err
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
	if isAbandoned, err := s.HasBytesToErase(ctx, fileSystem, number, content); !isAbandoned {
		return err
	}
	if err := s.PrepareShrink(ctx, fileSystem, number); err != nil {
		return err
	}
	storageTime, _ := s.readStorageTime() // After a failure, as on full storage, zero is a lower bound.
	// The new change time fences a commit that is still in flight.
	info, err := fileSystem.LsetAttrAt(ctx, number, "", client.AttributeChange{Fields: client.FieldOpenForWrite})
	if err != nil {
		return err
	}
	unwritten, err := fetchUnwrittenRange(ctx, fileSystem, number, content, storageTime-info.Attributes.ChangeTime)
	if err != nil {
		return err
	}
	end := info.Attributes.Size
	if !unwritten.IsEmpty() {
		end = min(end, unwritten.Start)
	}
	if err := s.Shrink(number, end); err != nil {
		return err
	}
	if err := RemoveExtendedRange(ctx, fileSystem, number); err != nil {
		return err
	}
	if err := s.renewSample(ctx, fileSystem, number, content); err != nil {
		return err
	}
	return content.file.Chmod(fileMode)
}
