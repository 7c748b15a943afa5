package mount

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/mount/contents"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

// The kernel never repeats a failed write-back, and no signal ends its wait for one. So a write-back that must not wait
// any longer is deferred: it continues after its reply. See journal/bug-job-with-mapped-writes-survives-sigkill.md.

// maxDeferredBytes bounds the deferred write-backs of all files.
const maxDeferredBytes = 256 << 20

var errWritebackTimeout = fmt.Errorf("a write-back of the file is incomplete: %w", client.ErrUnavailable)

var errWritebackSuperseded = errors.New("a deferred write-back was discarded, since another mount has written the file")

// writebackKey marks the context of a write-back, which does not wait in waitForWritebacks.
type writebackKey struct{}

// deferredWritebacks orders the later calls on a file after its deferred write-backs.
type deferredWritebacks struct {
	mutex sync.Mutex
	// done is closed when those so far have ended. It is nil if there are none.
	done chan struct{}
	// watcher has followed the file since the first deferral. It is nil if done is.
	watcher *contents.ChangeWatcher
	// processIDs holds the process of each thread that has read a page.
	processIDs sync.Map
}

func (d *deferredWritebacks) getDone() <-chan struct{} {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.done
}

// readLaterChanges returns the ranges of content that were written after a deferral, possibly by the retry of the same job.
func (d *deferredWritebacks) readLaterChanges(content *contents.File) (ranges []client.ByteRange, isComplete bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.done == nil {
		return nil, true
	}
	return d.watcher.ReadChanges(content)
}

func (d *deferredWritebacks) recordOwnChange(content *contents.File) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.done != nil {
		d.watcher.SkipOwnChange(content)
	}
}

// addWriteback calls finish once ended is closed and the earlier write-backs have ended.
func (d *deferredWritebacks) addWriteback(ended <-chan struct{}, watchChanges func() *contents.ChangeWatcher, finish func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous, done := d.done, make(chan struct{})
	if d.done = done; previous == nil {
		d.watcher = watchChanges()
	}
	go func() {
		if <-ended; previous != nil {
			<-previous
		}
		d.mutex.Lock()
		if d.done == done {
			d.watcher.Close()
			d.done, d.watcher = nil, nil
		}
		d.mutex.Unlock()
		close(done)
		finish()
	}()
}

func (d *deferredWritebacks) recordThread(threadID uint32) {
	if _, found := d.processIDs.Load(threadID); !found && threadID != 0 {
		status, _ := readThreadStatus(threadID)
		if processID, err := strconv.ParseUint(status.getField("Tgid"), 10, 32); err == nil {
			d.processIDs.Store(threadID, uint32(processID))
		}
	}
}

// hasTerminatedProcess reports whether a process that has read a page is ending by a signal.
func (d *deferredWritebacks) hasTerminatedProcess() bool {
	for _, value := range d.processIDs.Range {
		if processID, _ := value.(uint32); isExitingAfterSignal(processID) {
			return true
		}
	}
	return false
}

// serveWriteback returns when the pages are stored, or once it has deferred them.
func (f *fileSystem) serveWriteback(c call, in fuse.WriteIn, data []byte) error {
	file := f.files.find(in.NodeId)
	previous, ended := file.writebacks.getDone(), make(chan struct{})
	c.ctx, data = context.WithValue(f.shutdown.aborted, writebackKey{}, true), bytes.Clone(data)
	var err error
	go func() {
		defer close(ended)
		defer f.shutdown.progressCount.Add(1)
		mayFollowDeferral := f.store == nil || f.store.MayBeWatched(file.number)
		if previous != nil {
			<-previous
		}
		err = f.retryWriteback(c, &in, data, mayFollowDeferral)
	}()
	for start := time.Now(); ; {
		elapsed := time.Since(start)
		if previous != nil || f.timeout > 0 && elapsed > f.timeout || elapsed > exitTimeout && file.writebacks.hasTerminatedProcess() {
			if f.files.deferredBytes.Add(int64(len(data))) <= maxDeferredBytes {
				break
			}
			f.files.deferredBytes.Add(-int64(len(data)))
		}
		select {
		case <-ended:
			return err
		case <-time.After(interruptInterval):
		}
	}
	file.writebacks.addWriteback(ended, func() *contents.ChangeWatcher { return f.store.WatchChanges(file.number) }, func() {
		f.files.deferredBytes.Add(-int64(len(data)))
		_ = f.commitAndUnlock(context.Background(), file, func() {}, ignoreStale) // The commit timer retries a failure.
	})
	return nil
}

func (f *fileSystem) retryWriteback(c call, in *fuse.WriteIn, data []byte, mayFollowDeferral bool) error {
	err := f.writePages(c, in, data, mayFollowDeferral)
	for isTemporaryCommitError(err) && clock.Sleep(c.ctx, interruptInterval) == nil {
		err = f.writePages(c, in, data, mayFollowDeferral)
	}
	if err == nil {
		return nil
	}
	// The kernel reports the failure only to the first close(2), which may be that of a reader.
	return f.lockFile(context.WithoutCancel(c.ctx), in.NodeId, func(file *openFile) error {
		file.pageVersion.markStale()
		return f.recordWritebackError(file, err)
	})
}

// waitForWritebacks waits for the deferred write-backs of a file. Only a ctx that can end has a timeout.
func (f *fileSystem) waitForWritebacks(ctx context.Context, file *openFile) error {
	done := file.writebacks.getDone()
	if done == nil || ctx.Value(writebackKey{}) != nil {
		return nil
	}
	var expired <-chan time.Time
	if f.timeout > 0 && ctx.Done() != nil {
		expired = time.After(f.timeout)
	}
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-expired:
		return errWritebackTimeout
	}
}
