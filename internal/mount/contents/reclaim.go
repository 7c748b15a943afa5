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
	reclaimLockName = "reclaim.lock"
	// reclaimInterval is the delay between two passes over the queue of deleted inodes.
	reclaimInterval    = 2 * time.Second
	reclaimConcurrency = 16
	// maxMissedPasses is the count of intervals without a pass after which the holder of the lock counts as stopped.
	maxMissedPasses = 3
)

// RunReclaimer deletes the contents of deleted inodes until ctx ends. A pass reads every partition, so of
// all the processes that share the store only the one that holds its lock file does the work, unless it has stopped.
func (s *Store) RunReclaimer(ctx context.Context, fileSystem *client.FileSystem, logger *slog.Logger) {
	var lock *File
	passes := passMonitor{path: filepath.Join(s.directory, reclaimLockName)}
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
			lock, err = openFile(passes.path, os.O_RDWR|os.O_CREATE)
		}
		// Passes are idempotent, so on storage without locks every process makes them.
		if err == nil && (!errors.Is(lock.SetFileLock(syscall.LOCK_EX), syscall.EAGAIN) || passes.countMissed() >= maxMissedPasses) {
			passes.recordPass()
			err = s.reclaimDeleted(ctx, fileSystem)
		}
		if errors.Is(err, syscall.ESTALE) && lock != nil {
			_ = lock.SetFileLock(syscall.LOCK_UN) // A restored file system may own the store now.
		}
		if err != nil && ctx.Err() == nil {
			logger.Warn("cannot reclaim the contents of deleted files; retrying", "error", err)
		}
	}
}

// passMonitor observes the passes of all processes through the modification time of the lock file.
type passMonitor struct {
	path        string
	lastPass    time.Time
	missedCount int
}

func (m *passMonitor) recordPass() {
	_ = os.Chtimes(m.path, time.Time{}, time.Now()) // After a failure, other processes make passes too.
}

// countMissed returns the count of consecutive calls that have found no new pass.
func (m *passMonitor) countMissed() int {
	m.missedCount++
	if lastPass, err := readModifyTime(m.path); err == nil && !lastPass.Equal(m.lastPass) {
		m.lastPass, m.missedCount = lastPass, 0
	}
	return m.missedCount
}

// readModifyTime opens the file, because close-to-open storage reports the current time only then.
func readModifyTime(path string) (time.Time, error) {
	file, err := openFile(path, os.O_RDONLY)
	if err != nil {
		return time.Time{}, err
	}
	defer file.Close()
	var status syscall.Stat_t
	err = syscall.Fstat(file.descriptor, &status)
	return time.Unix(status.Mtim.Unix()), err
}

// reclaimDeleted makes one pass. It continues after a failure, and returns one of them.
func (s *Store) reclaimDeleted(ctx context.Context, fileSystem *client.FileSystem) (failure error) {
	var group errgroup.Group
	group.SetLimit(reclaimConcurrency)
	for deleted, err := range fileSystem.ListDeleted(ctx) {
		if err != nil {
			failure = err
		} else if !isForeignLayout(deleted.Layout) {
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

// hasReclaimer reports whether a writable mount of any release has run for at least reclaimInterval.
func (s *Store) hasReclaimer() bool {
	lock, err := openFile(filepath.Join(s.directory, reclaimLockName), os.O_RDWR)
	if err != nil {
		return false
	}
	defer lock.Close()
	return errors.Is(lock.SetFileLock(syscall.LOCK_EX), syscall.EAGAIN)
}
