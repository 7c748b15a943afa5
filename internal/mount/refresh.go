package mount

import (
	"sync"
)

// The kernel uses its own size for lseek(2), splice(2) and the offset after an append. It discards the reply to a GETATTR
// if an invalidation or another reply came after the request. See journal/bug-kernel-keeps-stale-size.md.

// refreshState orders the calls of refreshKernel for one file. The lock of the file cannot, since an invalidation waits
// for WRITE requests.
type refreshState struct {
	mutex sync.Mutex
	// changeTime is that of the inode at the last refresh.
	changeTime int64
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
	ctx, nodeID := c.ctx, c.nodeID
	// A truncation that ends after this wait was committed after the lock was granted.
	_ = f.loop.resizes.waitForKernel(c)
	mayMissWrites := f.mayMissAbandonedWrites(ctx, file) // After the next read, another mount's commit could hide them.
	if mayMissWrites {
		file.pageVersion.markStale()
	}
	truncationCount := file.truncations.count.Load()
	attributes, err := f.fetchAttributes(ctx, file.number)
	file.refresh.mutex.Lock()
	defer file.refresh.mutex.Unlock()
	if err == nil && attributes.ChangeTime < file.refresh.changeTime { // A later refresh has overtaken this one.
		attributes, err = f.fetchAttributes(ctx, file.number)
	}
	if ignoreStale(err) != nil {
		file.lastAttributes.Store(nil)
	}
	if err != nil || attributes.ChangeTime != file.refresh.changeTime || mayMissWrites {
		_ = f.waitForAttributeChanges(c, file, attributes.Size) // Only a termination signal ends the wait early.
		f.waitForSizeLimit(c, file, &attributes)
		file.refresh.changeTime = attributes.ChangeTime
		f.loop.invalidateInode(nodeID, false) // An earlier reply must not lower the size again.
		file.truncations.applyLimitedSize(truncationCount, attributes.Size, func(size uint64) {
			file.kernelSizes.recordLock(size)
			f.raiseSizeBesideRead(nodeID, size)
		})
		f.loop.invalidateInode(nodeID, err != nil || !f.dropStalePages(ctx, nodeID, file, attributes.ChangeTime))
	}
	if err == nil {
		f.forgetFormerSizes(c, file, attributes.Size)
		if file.kernelSizes.reduceUpperBound(attributes.Size) {
			f.lowerKernelSize(ctx, c.threadID, file, &attributes)
		}
		f.clearExcessSize(ctx, file)
	}
}
