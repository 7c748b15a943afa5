package transaction

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// CheckParent fails unless each of directories that exists in another partition has parent as its parent pointer. It
// sends one request per partition.
func (x *Executor) CheckParent(ctx context.Context, directories []uint64, parent uint64) error {
	x.inspect(func(state *partition.Partition) {
		directories = slices.DeleteFunc(slices.Clone(directories), state.Owns)
	})
	keysByOwner := map[uint64][]*pb.LeaseKey{}
	for _, number := range directories {
		owner, err := x.findRemoteOwner(number)
		if err != nil {
			x.peers.RefreshRoute(ctx)
			return err
		}
		keysByOwner[owner] = append(keysByOwner[owner], &pb.LeaseKey{Parent: number})
	}
	owners := slices.Collect(maps.Keys(keysByOwner))
	results := make([]error, len(owners))
	runInParallel(len(owners), func(index int) {
		results[index] = x.checkRemoteParent(ctx, owners[index], keysByOwner[owners[index]], parent)
	})
	return cmp.Or(results...)
}

func (x *Executor) checkRemoteParent(ctx context.Context, owner uint64, keys []*pb.LeaseKey, parent uint64) error {
	response, err := x.call(ctx, owner, &pb.TransactionRequest{Fetches: keys})
	if err != nil || len(response.Fetched) != len(keys) {
		return cmp.Or(err, errConflict)
	}
	for index, key := range keys {
		// The view fetches an inode again if it had an intent.
		view := &recordingView{ctx: ctx, executor: x, prefetched: prefetchedReads{keys[index : index+1], response.Fetched[index:]}}
		attributes, found := view.GetInode(key.Parent)
		if IsStaleRoute(view.err) {
			x.peers.RefreshRoute(ctx)
		}
		if view.err != nil {
			return view.err
		}
		if found && attributes.Parent != parent {
			return fmt.Errorf("directory %d has the parent %d instead of %d", key.Parent, attributes.Parent, parent)
		}
	}
	return nil
}
