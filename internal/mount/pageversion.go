package mount

import (
	"context"
	"sync"
	"sync/atomic"
)

// A direct read pins its buffer, which may be a mapping of another file. If the kernel drops a pinned page, the bytes
// never reach that file. So pages are dropped only if they may be stale. See journal/bug-read-into-mapping.md.

// pageVersion describes the kernel's pages of a file that may be mapped for writing.
type pageVersion struct {
	firstRead sync.Once
	// mutex is held while the pages are dropped.
	mutex sync.Mutex
	// changeTime is that of the inode while only this mount has changed it since the pages were dropped. It is zero before
	// the first read of a page.
	changeTime atomic.Int64
}

// recordPageRead precedes each read into the page cache.
func (f *fileSystem) recordPageRead(ctx context.Context, file *openFile) {
	file.pageVersion.firstRead.Do(func() {
		if file.wasWritable.Load() && f.loop.canMapDirectHandles.Load() {
			info, _ := f.statInode(ctx, file.number) // After a failure, every open drops the pages.
			file.pageVersion.changeTime.Store(info.Attributes.ChangeTime)
		}
	})
	file.hasCachedPages.Store(true)
}

// recordOwnChange follows a change of the inode by this mount.
func (v *pageVersion) recordOwnChange(previousChangeTime, changeTime int64) {
	v.changeTime.CompareAndSwap(previousChangeTime, changeTime)
}

// markStale follows a failed write-back, a shortened read or a writer's crash, after which clean pages differ from the file.
func (v *pageVersion) markStale() {
	if v.changeTime.Load() != 0 {
		v.changeTime.Store(-1)
	}
}

// dropStalePages drops the pages of a file unless they are as new as changeTime. It returns false, and does nothing, if
// their version is unknown.
func (f *fileSystem) dropStalePages(ctx context.Context, nodeID uint64, file *openFile, changeTime int64) bool {
	if f.mayMissAbandonedWrites(ctx, file) {
		return false
	}
	version := &file.pageVersion
	version.mutex.Lock()
	defer version.mutex.Unlock()
	if known := version.changeTime.Load(); known == 0 || known == changeTime {
		return known != 0
	}
	// A commit of this mount may have caused the difference. The lock of the file excludes another.
	isStale := true
	_ = f.lockFile(ctx, file.number, func(*openFile) error {
		info, err := f.statLocked(ctx, file)
		isStale = err != nil || version.changeTime.Swap(info.Attributes.ChangeTime) != info.Attributes.ChangeTime
		return err
	})
	if isStale {
		f.loop.invalidateInode(nodeID, true)
	}
	return true
}

// mayMissAbandonedWrites reports whether cached pages may lack the writes of a crashed mount, which kept the change time.
// Beside a running writer a crash is undetectable, so any other writer counts.
func (f *fileSystem) mayMissAbandonedWrites(ctx context.Context, file *openFile) bool {
	content := file.contents.Load()
	if content == nil || !file.hasCachedPages.Load() {
		return false
	}
	isAbandoned, err := content.HasOtherWriters(nil)
	if isAbandoned { // The writer may be this mount.
		err = f.lockFile(ctx, file.number, func(*openFile) (err error) {
			isAbandoned, err = content.HasOtherWriters(file.dirtyLock)
			return err
		})
	}
	return isAbandoned || err != nil
}
