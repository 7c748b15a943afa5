package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// closeConcurrency bounds the files that are closed at once, each of which can block a thread.
const closeConcurrency = 1024

// errShuttingDown is what the kernel returns once the process has exited.
const errShuttingDown = syscall.ENOTCONN

// shutdownState coordinates the requests with closeFiles.
type shutdownState struct {
	// hasBegun refuses each write that the last commit of its file could miss.
	hasBegun atomic.Bool
	// progressCount counts the completed write-backs and the files that closeFiles has finished.
	progressCount atomic.Uint64
	// syncCount counts the calls of runSync in progress.
	syncCount atomic.Int64
	// aborted ends every wait for a size lock.
	aborted context.Context
	abort   context.CancelFunc
}

// runSync counts the duration of syncContents as progress, since a large file can take longer than drainTimeout.
func (s *shutdownState) runSync(syncContents func() error) error {
	s.syncCount.Add(1)
	defer s.syncCount.Add(-1)
	defer s.progressCount.Add(1)
	return syncContents()
}

// closeFiles commits and releases the files that are open when the mount ends. After drainTimeout without progress it
// calls abort, which must fail every request. It waits even then: a process cannot exit during an invalidation.
func (f *fileSystem) closeFiles(abort func()) error {
	f.shutdown.hasBegun.Store(true)
	f.files.mutex.Lock()
	files := slices.Collect(maps.Values(f.files.byNumber))
	f.files.mutex.Unlock()
	handle := f.files.handleSequence.Add(1) | writableHandleBit
	result := make(chan error, 1)
	go func() {
		var group errgroup.Group
		group.SetLimit(closeConcurrency)
		for _, file := range files {
			group.Go(func() error { return f.closeFile(file, handle) })
		}
		result <- group.Wait()
	}()
	for {
		progressCount := f.shutdown.progressCount.Load()
		select {
		case err := <-result:
			return err
		case <-time.After(drainTimeout):
		}
		if f.shutdown.syncCount.Load() == 0 && f.shutdown.progressCount.Load() == progressCount {
			abort()
			if <-result != nil {
				return fmt.Errorf("writes to open files may be lost: no commit completed for %v", drainTimeout)
			}
			return nil
		}
	}
}

// closeFile reports the write-back errors since handle was issued.
func (f *fileSystem) closeFile(file *openFile, handle uint64) error {
	defer f.shutdown.progressCount.Add(1)
	if file.wasWritable.Load() {
		// The kernel writes the dirty pages and drops them. A later store needs a READ, which is refused.
		for _, alias := range [...]uint64{0, linkAlias, removalAlias, targetAlias} {
			f.loop.invalidateInode(file.number|alias, true)
		}
	}
	ctx := f.shutdown.aborted
	return ignoreStale(f.lockFile(ctx, file.number, func(file *openFile) error {
		_, _, err := f.commitFile(ctx, file)
		return errors.Join(cmp.Or(err, file.getWritebackError(handle)), f.releaseRetained(ctx, file))
	}))
}
