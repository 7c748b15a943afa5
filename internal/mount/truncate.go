package mount

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/inode"
)

// truncateFile applies a change that includes the size. It discards the contents before it commits the size, so
// that no failure leaves former bytes past the end, where an extension would expose them.
func (f *fileSystem) truncateFile(c call, number uint64, change client.AttributeChange) (client.Attributes, error) {
	attributes, err := f.fetchAttributes(c.ctx, number)
	switch {
	case err != nil:
		return attributes, err
	case !attributes.HasLayout:
		return f.commitSize(c.ctx, c.caller, number, change)
	case f.store == nil:
		return attributes, f.refuseContents()
	case change.Size >= attributes.Size:
		return f.commitSize(c.ctx, c.caller, number, change)
	case change.Fields&client.FieldOpenForWrite == 0:
		if err := c.caller.checkPermission(&attributes, inode.PermissionWrite); err != nil {
			return attributes, err
		}
		// A concurrent chmod must not refuse the size once the contents are discarded.
		change.Fields |= client.FieldOpenForWrite
	}
	// An interrupt ends the wait but not the commit. The lock orders this mount's later writes after it.
	var committed client.Attributes
	result := make(chan error, 1)
	go func() {
		result <- f.lockFile(c.ctx, number, func(*openFile) (err error) {
			if err := f.store.Shrink(number, change.Size); err != nil {
				return err
			}
			committed, err = f.commitSize(context.WithoutCancel(c.ctx), c.caller, number, change)
			if errors.Is(err, client.ErrUnavailable) {
				return fmt.Errorf("inode %d: contents past offset %d were discarded, but the size was not committed: %s: %w", number, change.Size, err.Error(), syscall.EIO)
			}
			return err
		})
	}()
	select {
	case err := <-result:
		return committed, err
	case <-c.ctx.Done():
		return attributes, c.ctx.Err()
	}
}

// commitSize also discards what other mounts have written past the new size in the meantime.
func (f *fileSystem) commitSize(ctx context.Context, caller *caller, number uint64, change client.AttributeChange) (client.Attributes, error) {
	if f.store != nil {
		change.Fields |= client.FieldContentsTruncated
	}
	info, err := caller.LsetAttrAt(ctx, number, "", change)
	if err == nil && info.Attributes.HasLayout && f.store != nil {
		err = f.store.Shrink(number, change.Size)
	}
	return info.Attributes, err
}
