package mount

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
)

// ownTruncations keeps a notification from restoring the kernel's size from before a truncation by this mount.
type ownTruncations struct {
	mutex    sync.Mutex
	count    atomic.Uint64
	lastSize uint64
}

// recordCommit precedes the reply to a truncation to size.
func (t *ownTruncations) recordCommit(size uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.count.Add(1)
	t.lastSize = size
}

// applyLimitedSize calls apply with size, which was read after count truncations, or with the smaller size of a later one.
func (t *ownTruncations) applyLimitedSize(count, size uint64, apply func(size uint64)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.count.Load() != count {
		size = min(size, t.lastSize)
	}
	apply(size)
}

// truncateFile applies a change that includes the size.
func (f *fileSystem) truncateFile(c call, number uint64, change client.AttributeChange) (client.Attributes, error) {
	attributes, err := f.fetchAttributes(c.ctx, number)
	switch {
	case err != nil:
		return attributes, err
	case f.store == nil && attributes.HasLayout:
		return attributes, f.refuseContents()
	case f.store == nil:
		info, err := c.caller.LsetAttrAt(c.ctx, number, "", change)
		return info.Attributes, err
	case attributes.HasLayout && change.Size > 0:
		// Only a truncation to size 0 can replace a content file that is missing.
		if err := f.lockFile(c.ctx, number, func(file *openFile) error {
			content, err := f.openContentFile(c.ctx, file)
			if err == nil {
				content.Close()
			}
			return err
		}); err != nil {
			return attributes, err
		}
	}
	// An interrupt ends the wait but not the commit. The size lock orders later writes after it.
	var committed client.Attributes
	result := make(chan error, 1)
	go func() {
		result <- f.lockFileForChange(c.ctx, number, syscall.F_WRLCK, func(file *openFile) error {
			return f.tryLockSize(c.ctx, file, syscall.F_WRLCK, func() (err error) {
				if number == c.nodeID { // Once the size is committed, a store to the added bytes is valid.
					if raisedSize := f.clearPageTail(file, f.findMappedEnd(c.ctx, file), change.Size); raisedSize > 0 {
						file.kernelSizes.recordLock(raisedSize) // The kernel keeps it if the commit fails.
					}
				}
				committed, err = f.commitSize(context.WithoutCancel(c.ctx), c.caller, file, change)
				if err == nil {
					file.truncations.recordCommit(committed.Size)
					file.kernelSizes.confirmSize(committed.Size)
				}
				return err
			})
		})
	}()
	select {
	case err := <-result:
		return committed, err
	case <-c.ctx.Done():
		return attributes, c.ctx.Err()
	}
}

// commitSize truncates a file whose size lock is exclusive. The commit records the discarded range, so after any later
// failure readers mask that range and the next writer erases it.
func (f *fileSystem) commitSize(ctx context.Context, caller *caller, file *openFile, change client.AttributeChange) (client.Attributes, error) {
	number := file.number
	if err := f.store.EraseAbandoned(ctx, f.root, number); err != nil {
		return client.Attributes{}, err
	}
	if err := f.store.PrepareShrink(ctx, f.root, number); err != nil {
		return client.Attributes{}, err
	}
	if err := f.store.LogTruncation(number, change.Size); err != nil {
		return client.Attributes{}, err
	}
	change.Fields |= client.FieldAbandonedErased
	info, err := f.changeLocked(ctx, caller, file, change)
	if err == nil && info.Attributes.HasLayout {
		err = f.store.Shrink(number, change.Size) // The range omits the uncommitted writes of other mounts.
	}
	if err != nil {
		return info.Attributes, err
	}
	if info.Attributes.HasLayout && info.Attributes.HasXattrs {
		if err := f.store.EraseDiscarded(ctx, f.root, number); ignoreStale(err) != nil {
			f.logger.Warn("cannot erase a discarded range; the next write erases it", "inode", number, "error", err)
			file.recordAttributes(info.Attributes)
			return info.Attributes, nil
		}
	}
	file.recordOwnSize(info.Attributes)
	return info.Attributes, nil
}
