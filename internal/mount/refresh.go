package mount

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/mount/lockfile"
)

// The kernel uses its own size for lseek(2), splice(2) and the offset after an append. It discards the reply to a GETATTR
// if an invalidation or another reply came after the request. See journal/bugs/kernel-keeps-stale-size.md.

// refreshState orders the calls of notifyKernel for one file. The lock of the file cannot, since an invalidation waits
// for WRITE requests.
type refreshState struct {
	mutex sync.Mutex
	// changeTime and externalChangeCount are those of the view at the last refresh.
	changeTime          int64
	externalChangeCount atomic.Uint64
	// writeGate delays the direct writes during lowerKernelSize, since each makes the kernel discard the reply.
	writeGate sync.RWMutex
}

func (r *refreshState) waitForWriteGate() {
	r.writeGate.RLock()
	defer r.writeGate.RUnlock()
}

// refreshKernel makes the new holder of a lock see the writes of the last one. It does nothing for an unchanged file,
// so the holders of a shared lock do not make the kernel discard each other's replies.
func (f *fileSystem) refreshKernel(c call, file *openFile) {
	// A truncation that ends after this wait was committed after the lock was granted.
	_ = f.loop.resizes.waitForKernel(c)
	truncationCount := file.truncations.count.Load()
	err := f.refreshLockedView(c.ctx, file)
	file.refresh.mutex.Lock()
	defer file.refresh.mutex.Unlock()
	if attributes, isNotified := f.notifyKernel(c, file, truncationCount, err != nil); isNotified && err == nil {
		f.forgetFormerSizes(c, file, attributes.Size)
		if file.kernelSizes.reduceUpperBound(attributes.Size) {
			f.lowerKernelSize(c.ctx, c.threadID, file, &attributes)
		}
	}
}

// notifyKernel raises the kernel's size to that of the view, which was read after truncationCount, and drops the stale pages. With
// hasFailedRefresh it drops all. It requires refresh.mutex, and the caller of c must not hold the lock of the inode.
func (f *fileSystem) notifyKernel(c call, file *openFile, truncationCount uint64, hasFailedRefresh bool) (attributes nodeAttributes, isNotified bool) {
	shared := file.contents.Load()
	externalChangeCount := shared.GetExternalChangeCount()
	attributes, _ = convertInfo(shared.Info(), nil)
	if !hasFailedRefresh && attributes.ChangeTime == file.refresh.changeTime && externalChangeCount == file.refresh.externalChangeCount.Load() {
		return attributes, true
	}
	if f.waitForAttributeChanges(c, file, attributes.Size, false) != nil || f.waitForSizeLimit(c, file, &attributes, false) != nil {
		return attributes, false // Only a termination signal ends these waits early.
	}
	if file.hasPaddingBelow(attributes.Size) {
		f.waitForPaddedReads(c, file, false)
	}
	file.refresh.changeTime = attributes.ChangeTime
	file.refresh.externalChangeCount.Store(externalChangeCount)
	f.loop.invalidateInode(c.nodeID, false) // An earlier reply must not lower the size again.
	file.truncations.applyLimitedSize(truncationCount, attributes.Size, func(size uint64) {
		file.kernelSizes.recordLock(size)
		f.raiseSizeBesideRead(c.nodeID, size)
	})
	f.dropStalePages(c.nodeID, file)
	f.loop.invalidateInode(c.nodeID, hasFailedRefresh)
	return attributes, true
}

// refreshLockedView follows each grant of a lock. If the last holder has crashed, its commits fail from now on.
func (f *fileSystem) refreshLockedView(ctx context.Context, file *openFile) error {
	ctx, cancel := f.applyTimeout(ctx)
	defer cancel()
	err := f.waitForLockStore(ctx, func(ctx context.Context) error {
		lock, err := f.openLockFile(file)
		if err != nil {
			return err
		}
		defer lock.Close()
		return lockfile.RecoverCrashedWriters(lock, func(hasCrashed bool) error {
			if err := ctx.Err(); err != nil {
				return err // The lock may have ended.
			}
			if f.isReadOnly.Load() && hasCrashed { // The slot stays for a mount that can replace the version.
				return cmp.Or(file.contents.Load().BeginLock(ctx, false), error(syscall.EROFS))
			}
			return file.contents.Load().BeginLock(ctx, hasCrashed)
		})
	})
	if errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.ESTALE) || errors.Is(err, syscall.EMEDIUMTYPE) {
		err = nil // No commit changes such a file.
	}
	file.missesLockRefresh.Store(err != nil)
	return err
}

// repeatLockRefresh precedes each read and write. A lock is granted even if its refresh fails, since nothing can undo a conversion.
func (f *fileSystem) repeatLockRefresh(ctx context.Context, file *openFile) error {
	if !file.missesLockRefresh.Load() {
		return nil
	}
	return f.refreshLockedView(ctx, file)
}
