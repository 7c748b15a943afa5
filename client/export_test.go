package client

import (
	"context"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// CancelAfterOneAttempt sends one attempt of a mutation of number, and returns the result of cancelSequence for it.
func (f *FileSystem) CancelAfterOneAttempt(ctx context.Context, number uint64) (isCancelled bool, err error) {
	o, x := f.newOperation(ctx), new(exchange)
	x.setMutation(pb.MutationKind_MUTATION_KIND_RENEW_RETAINED, number, "")
	if err := o.send(x, false); err != nil {
		return false, err
	}
	defer o.endMutation(x)
	_, err = o.waitForSearch(x, x.search.StartedAt()+slowLeaderTimeout)
	return o.cancelSequence(x), err
}

// CountUnfencedAfterFence records an unfenced mutation in the root's partition, and calls fenceMutations for parent.
func (f *FileSystem) CountUnfencedAfterFence(ctx context.Context, parent uint64) int {
	o := f.newOperation(ctx)
	o.addRetained(RootInode)
	defer o.removeRetained(RootInode)
	o.addUnfenced(RootInode, &exchange{entry: o.route.Load().Lookup(RootInode), owner: RootInode})
	o.fenceMutations(parent)
	return len(o.getRetention(RootInode).unfenced)
}

// ForgetRemovals has the effect of removals in many other directories.
func ForgetRemovals(f *FileSystem) {
	for index := range uint64(2 * recentGenerationSize) {
		f.state.removals.join(&pb.Mutation{Inode: 1<<62 + index}, 0, 0, 0)
	}
}

// ForgetClusterVersion makes the client act as below cluster version 4, until its next response.
func ForgetClusterVersion(f *FileSystem) { f.state.client.clusterVersion.Store(0) }

// CountCreations adds and forgets count creations, and returns the size of the largest map of the creationTable.
func CountCreations(f *FileSystem, count uint64) int {
	for number := uint64(1 << 62); number < 1<<62+count; number++ {
		f.state.creations.add(createdName{number, "file"}, number, 1)
		f.ForgetCreation(number)
	}
	t := &f.state.creations
	return max(len(t.byName), len(t.byInode), len(t.creators))
}
