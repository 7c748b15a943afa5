package client

import (
	"context"
	"errors"
	"iter"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// deletedPageLimit keeps a page of the largest layouts within one frame.
const deletedPageLimit = 100

// ListDeleted iterates over the queue of deleted inodes that had a layout, in the order of their numbers.
// An inode stays in the queue until [FileSystem.AcknowledgeDeleted]. A partition that fails yields an error,
// and the iteration can continue with the next partition. Both calls fail with EPERM unless the caller has uid 0.
// Without the managers, it yields ErrUnavailable after the last partition that the client knows.
func (f *FileSystem) ListDeleted(ctx context.Context) iter.Seq2[DeletedInode, error] {
	return func(yield func(DeletedInode, error) bool) {
		o := f.newOperation(ctx)
		for next := RootInode; next != 0; {
			deleted, hasMore, err := o.readDeleted(next)
			if err != nil && (!yield(DeletedInode{}, wrapPathError("list deleted", o.name, err)) || o.client.getInterruption(ctx) != nil) {
				return
			}
			for _, entry := range deleted {
				if !yield(DeletedInode{Inode: entry.Inode, Layout: entry.Layout}, nil) {
					return
				}
			}
			if hasMore && len(deleted) > 0 {
				next = deleted[len(deleted)-1].Inode + 1
			} else if next, err = o.findRangeEnd(next); err != nil {
				yield(DeletedInode{}, wrapPathError("list deleted", o.name, err))
				return
			}
		}
	}
}

// ListDeletedPage returns one page of [FileSystem.ListDeleted], from the number first on, within the partition that owns first.
func (f *FileSystem) ListDeletedPage(ctx context.Context, first uint64) (page []DeletedInode, hasMore bool, _ error) {
	o := f.newOperation(ctx)
	deleted, hasMore, err := o.readDeleted(first)
	for _, entry := range deleted {
		page = append(page, DeletedInode{Inode: entry.Inode, Layout: entry.Layout})
	}
	return page, hasMore, wrapPathError("list deleted", o.name, err)
}

// findRangeEnd returns the end of the range of number, or zero for the tail. Only the managers know that a partition is
// still the tail, since they cap it without asking it.
func (o *operation) findRangeEnd(number uint64) (end uint64, err error) {
	if o.route.Load().Lookup(number).End == 0 {
		if err = o.client.callManagers(o.ctx, false, o.fetchRouteFromManagers); errors.Is(err, syscall.ENOENT) {
			err = errFileSystemDeleted
		}
	}
	return o.route.Load().Lookup(number).End, err
}

func (o *operation) readDeleted(first uint64) (deleted []*pb.DeletedInode, hasMore bool, err error) {
	x := o.client.acquireExchange()
	defer o.client.releaseExchange(x)
	x.setRead(pb.ReadKind_READ_KIND_LIST_DELETED, first, "").Limit = deletedPageLimit
	if err := o.execute(x); err != nil {
		return nil, false, err
	}
	return x.response.Deleted, x.response.HasMore, nil
}

// AcknowledgeDeleted removes an inode from the queue of deleted inodes, once its contents are freed.
func (f *FileSystem) AcknowledgeDeleted(ctx context.Context, number uint64) error {
	o := f.newOperation(ctx)
	return wrapPathError("acknowledge deleted", formatInode(number), o.mutateInode(pb.MutationKind_MUTATION_KIND_ACKNOWLEDGE_DELETED, number))
}
