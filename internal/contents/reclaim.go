package contents

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
)

const (
	// reclaimInterval is the delay between two passes over the queue of deleted inodes.
	reclaimInterval    = 2 * time.Second
	reclaimConcurrency = 16
)

// RunReclaimer deletes the contents of deleted inodes until ctx ends. A pass reads every partition, so of
// all the processes that share the store only the one that holds its lock file does the work.
func (s *Store) RunReclaimer(ctx context.Context, fileSystem *client.FileSystem, logger *slog.Logger) {
	var lock *File
	for {
		select {
		case <-ctx.Done():
			if lock != nil {
				lock.Close()
			}
			return
		case <-time.After(reclaimInterval):
		}
		var err error
		if lock == nil {
			lock, err = openFile(filepath.Join(s.directory, "reclaim.lock"), os.O_RDWR|os.O_CREATE)
		}
		// Passes are idempotent, so on storage without locks every process makes them.
		if err == nil && !errors.Is(lock.SetFileLock(syscall.LOCK_EX), syscall.EAGAIN) {
			err = s.reclaimDeleted(ctx, fileSystem)
		}
		if err != nil && ctx.Err() == nil {
			logger.Warn("cannot reclaim the contents of deleted files; retrying", "error", err)
		}
	}
}

// reclaimDeleted makes one pass. It continues after a failure, and returns one of them.
func (s *Store) reclaimDeleted(ctx context.Context, fileSystem *client.FileSystem) (failure error) {
	var group errgroup.Group
	group.SetLimit(reclaimConcurrency)
	for deleted, err := range fileSystem.ListDeleted(ctx) {
		if err != nil {
			failure = err
		} else if layout := string(deleted.Layout); layout == Layout || layout == UnstoredLayout {
			group.Go(func() error {
				if isPinned, _ := s.isInodeLocked(pinLockName, deleted.Inode); isPinned {
					return nil
				}
				if err := s.Remove(deleted.Inode); err != nil {
					return err
				}
				return fileSystem.AcknowledgeDeleted(ctx, deleted.Inode)
			})
		}
	}
	return errors.Join(failure, group.Wait())
}
