package contents

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

const (
	leftoverLockName         = "leftover.lock"
	leftoverLockPollInterval = 5 * time.Millisecond
)

// Initialize opens the content file of an inode that had no layout when the caller last looked. The caller sets
// the layout before it writes.
//
// A file that has bytes while its inode has no layout is a leftover, as in a data directory that is newer than a
// restored dump, and is displaced. O_TRUNC would also discard the writes of a mount that has just set the layout.
func (s *Store) Initialize(ctx context.Context, fileSystem *client.FileSystem, number uint64) (*File, error) {
	file, err := s.create(number)
	if err != nil {
		return nil, err
	}
	isLeftover, err := s.isLeftover(ctx, fileSystem, number, file)
	if isLeftover {
		err = s.discardLeftover(ctx, fileSystem, number)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// isLeftover reads the size before the layout, because a writer changes them in the opposite order.
func (s *Store) isLeftover(ctx context.Context, fileSystem *client.FileSystem, number uint64, content *File) (bool, error) {
	stored, err := content.file.Stat()
	if err != nil || stored.Size() == 0 && !s.isNewerThanDump(stored) {
		return false, err
	}
	info, err := fileSystem.LstatAt(ctx, number, "")
	return err == nil && !info.Attributes.HasLayout, err
}

// acquireLock waits for the lock that orders the removal of leftovers among all mounts. Closing the result releases it.
func (s *Store) acquireLock(ctx context.Context) (*File, error) {
	lock, err := openFile(filepath.Join(s.directory, leftoverLockName), os.O_RDWR|os.O_CREATE)
	if err != nil {
		return nil, err
	}
	for err = lock.SetFileLock(syscall.LOCK_EX); errors.Is(err, syscall.EAGAIN); err = lock.SetFileLock(syscall.LOCK_EX) {
		if err = clock.Sleep(ctx, leftoverLockPollInterval); err != nil {
			break
		}
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// discardLeftover repeats the test under a lock. No mount sets the layout while the file is a leftover, and only
// the holder of the lock ends that state, so no write can fall between the test and the truncation.
func (s *Store) discardLeftover(ctx context.Context, fileSystem *client.FileSystem, number uint64) error {
	lock, err := s.acquireLock(ctx)
	if err != nil {
		return err
	}
	defer lock.Close()
	file, err := s.Open(number) // Close-to-open storage reports the current size only after an open.
	if err != nil {
		return err
	}
	defer file.Close()
	if isLeftover, err := s.isLeftover(ctx, fileSystem, number, file); !isLeftover {
		return err
	}
	stored, err := file.file.Stat()
	if err != nil {
		return err
	}
	return s.displaceContents(file, stored)
}
