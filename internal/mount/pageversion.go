package mount

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/mulberry-render-works/rangefs/contents"
)

// The kernel keeps a page until the mount drops it. A direct read pins its buffer, which may be a mapping of another file, and if
// the kernel drops a pinned page, the bytes never reach that file. So a page is dropped only if it may be stale, but then at once.
// See journal/mount-page-coherence.md.

// pageVersion describes the kernel's pages of an open file.
type pageVersion struct {
	firstRead, firstPage sync.Once
	// mutex is held while the pages are dropped.
	mutex sync.Mutex
	// isTracked is set by the first read of a page, if the kernel has no page from before wasWritable.
	isTracked, isStale atomic.Bool
	// mayHavePages is set by trackPages.
	mayHavePages atomic.Bool
	// checkpoint, which the mutex guards, is at most as new as any page. externalChangeCount is a copy of its field.
	checkpoint          contents.Checkpoint
	externalChangeCount atomic.Uint64
}

// recordPageRead precedes each read into the page cache.
func (f *fileSystem) recordPageRead(file *openFile) {
	file.pageVersion.firstRead.Do(func() {
		if file.wasWritable.Load() && f.loop.canMapDirectHandles.Load() {
			file.pageVersion.isTracked.Store(true)
		}
		f.trackPages(file)
	})
	file.hasCachedPages.Store(true)
	file.pageVersion.refineCheckpoint(file.contents.Load())
}

// trackPages precedes the first moment at which the kernel may have a page of file.
func (f *fileSystem) trackPages(file *openFile) {
	version, shared := &file.pageVersion, file.contents.Load()
	if f.isSnapshot || shared == nil {
		return
	}
	version.firstPage.Do(func() { // Nothing else uses the checkpoint before mayHavePages is set.
		version.setCheckpoint(shared, shared.GetCheckpoint())
		version.mayHavePages.Store(true)
		f.inodes.recordPages(file.number)
		f.startPolling()
	})
}

func (v *pageVersion) setCheckpoint(shared *contents.File, checkpoint contents.Checkpoint) {
	shared.ConfirmCheckpoint(checkpoint)
	v.checkpoint = checkpoint
	v.externalChangeCount.Store(checkpoint.ExternalChangeCount)
}

// refineCheckpoint takes the extents that earlier reads have fetched. It must not wait for a drop, which waits for the current read.
func (v *pageVersion) refineCheckpoint(shared *contents.File) {
	if shared != nil && v.mayHavePages.Load() && v.mutex.TryLock() {
		defer v.mutex.Unlock()
		v.checkpoint = v.checkpoint.Refine(shared.GetCheckpoint())
	}
}

// markStale follows a failed write-back or a shortened read, after which clean pages differ from the file.
func (v *pageVersion) markStale() { v.isStale.Store(true) }

// dropStalePages drops the pages of a file that may be older than its view. Its result is false if the kernel may also
// have pages from before the first open, or pages that a write has filled.
func (f *fileSystem) dropStalePages(nodeID uint64, file *openFile) (isTracked bool) {
	version, shared := &file.pageVersion, file.contents.Load()
	if shared == nil || !version.mayHavePages.Load() {
		return false
	}
	version.mutex.Lock()
	defer version.mutex.Unlock()
	// Until the new checkpoint is set, adoptVersion must wait for the mutex.
	if current := shared.GetCheckpoint(); version.isStale.Swap(false) {
		f.loop.invalidateInode(nodeID, true)
		version.setCheckpoint(shared, current)
	} else if current.ExternalChangeCount != version.checkpoint.ExternalChangeCount {
		version.setCheckpoint(shared, f.dropChangedPages(nodeID, file, shared))
	}
	return version.isTracked.Load()
}

// adoptVersion precedes each reply that shows a program a version of file, which is that of its view if attributes is nil.
// Afterwards the kernel has no page of an earlier version. The caller of c must hold the lock of no page.
func (f *fileSystem) adoptVersion(c call, file *openFile, attributes *nodeAttributes) error {
	shared := file.contents.Load()
	if shared == nil || !file.pageVersion.mayHavePages.Load() {
		return nil
	}
	isViewOutdated := attributes != nil && attributes.view.Generation != 0 && attributes.view.Version != shared.Info().Contents.Version
	hasStalePages := func() bool { return file.pageVersion.externalChangeCount.Load() != shared.GetExternalChangeCount() }
	if !isViewOutdated && !hasStalePages() {
		return nil
	}
	var cancel context.CancelFunc
	c.ctx, cancel = f.applyTimeout(c.ctx)
	defer cancel()
	if isViewOutdated {
		if err := ignoreStale(shared.Refresh(c.ctx)); err != nil || !hasStalePages() {
			return err
		}
	}
	file.permissions.waitForRefresh(c)
	dropped := make(chan struct{})
	go func() { // The kernel waits for each page that is being read, and no signal ends that wait.
		defer close(dropped)
		f.dropStalePages(file.number, file)
	}()
	select {
	case <-dropped:
		return nil
	case <-c.ctx.Done():
		return c.ctx.Err()
	}
}
