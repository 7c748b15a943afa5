package mount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/contents"
)

// closeConcurrency bounds the files that are closed at once, each of which can block a thread.
const closeConcurrency = 1024

// errShuttingDown is what the kernel returns once the process has exited.
const errShuttingDown = syscall.ENOTCONN

// shutdownState coordinates the requests with closeFiles.
type shutdownState struct {
	// hasBegun refuses each write that the last commit of its file could miss.
	hasBegun atomic.Bool
	// lostWrite is the first failure of a write-back since then.
	lostWrite atomic.Pointer[error]
	// aborted ends every wait for a commit.
	aborted context.Context
	abort   context.CancelFunc
}

func (s *shutdownState) recordLoss(err error) {
	if s.hasBegun.Load() {
		s.lostWrite.CompareAndSwap(nil, &err)
	}
}

// closeFiles commits and releases the files that are open when the mount ends. After drainTimeout without progress it
// calls abort, which must fail every request. It waits even then: a process cannot exit during an invalidation.
func (f *fileSystem) closeFiles(abort func()) error {
	f.shutdown.hasBegun.Store(true)
	var closedCount atomic.Uint64
	result := make(chan error, 1)
	go func() {
		var group errgroup.Group
		group.SetLimit(closeConcurrency)
		for _, file := range f.files.listValues() {
			group.Go(func() error {
				defer closedCount.Add(1)
				return ignoreStale(f.closeFile(file))
			})
		}
		err := group.Wait()
		if lost := f.shutdown.lostWrite.Load(); lost != nil {
			err = *lost
		}
		result <- err
	}()
	countProgress := func() (count uint64, isUploading bool) {
		if f.store != nil {
			statistics := f.contents.Statistics()
			isUploading, count = f.store.isUploading(), statistics.UploadCount+statistics.CommitCount+statistics.TurnWaitCount
		}
		return count + closedCount.Load(), isUploading
	}
	for {
		formerCount, _ := countProgress()
		select {
		case err := <-result:
			return err
		case <-time.After(drainTimeout):
		}
		if count, isUploading := countProgress(); count == formerCount && !isUploading {
			abort()
			if <-result != nil {
				return fmt.Errorf("writes to open files may be lost: no commit completed for %v", drainTimeout)
			}
			return nil
		}
	}
}

// closeFile reports the writes that are lost from now on.
func (f *fileSystem) closeFile(file *openFile) error {
	ctx := f.shutdown.aborted
	var w *writer
	// The lock follows the last write.
	err := f.lockFile(ctx, file.number, func(*openFile) (err error) {
		if shared := file.contents.Load(); shared != nil && file.hadWriter.Load() {
			w, err = f.openWriter(ctx, file, contents.OpenOptions{Flag: os.O_RDWR | os.O_APPEND, Info: new(shared.Info())})
		}
		return err
	})
	if w != nil {
		defer w.Release()
		if file.wasWritable.Load() {
			// The kernel writes the dirty pages and drops them. A later store needs a READ, which is refused.
			f.loop.invalidateInode(file.number, true)
		}
		file.endSplitAppend(file.splitAppend.Load())
		err = w.Sync(ctx)
	}
	return errors.Join(err, f.releaseRetained(ctx, file))
}
