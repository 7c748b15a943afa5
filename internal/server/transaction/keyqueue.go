package transaction

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// maxKeyWait leaves a mutation that gets its key enough of the request's timeout for an attempt.
	maxKeyWait = 350 * time.Millisecond
	// maxKeyHold bounds the delay that a mutation causes the others while it waits for a lease or a lost partition.
	maxKeyHold = 100 * time.Millisecond
)

var errKeyContended = fmt.Errorf("%w: earlier mutations of the same name or inode are waiting", ErrRetry)

// conflictKey is a dentry, or with an empty name an inode.
type conflictKey struct {
	inode uint64
	name  string
}

type keyQueue struct {
	semaphore chan struct{}
	userCount int
}

// keyQueueTable runs the transactions with the same conflictKey in turn, since each commit would invalidate every other
// attempt in flight. Safety does not depend on it.
type keyQueueTable struct {
	mutex  sync.Mutex
	queues map[conflictKey]*keyQueue
}

// findConflictKey returns what many mutations like this one may all change, or the zero key.
func (d *Driver) findConflictKey(mutation *pb.Mutation) (key conflictKey) {
	switch {
	case !isPlannable(mutation):
	case mutation.Kind == pb.MutationKind_MUTATION_KIND_RENAME:
		key = conflictKey{mutation.NewParent, string(mutation.NewName)}
	case mutation.Kind == pb.MutationKind_MUTATION_KIND_LINK:
		key.inode = mutation.TargetInode
	case mutation.Kind == pb.MutationKind_MUTATION_KIND_UNLINK:
		d.inspect(func(state *partition.Partition) {
			view := state.NewView()
			key.inode = view.GetDentry(mutation.Inode, mutation.Name).Number
		})
	}
	return key
}

// needsUnreachablePartition reports whether a partition of an inode that mutation names left its last call unanswered.
func (d *Driver) needsUnreachablePartition(mutation *pb.Mutation) bool {
	var source uint64
	d.inspect(func(state *partition.Partition) {
		view := state.NewView()
		source = view.GetDentry(mutation.Inode, mutation.Name).Number
	})
	for _, number := range [...]uint64{source, mutation.NewParent, mutation.TargetInode, mutation.TargetParent} {
		if _, isUnreachable := d.unreachablePartitions.Load(d.peers.FindOwner(number)); isUnreachable {
			return true
		}
	}
	return false
}

// adjustUserCount returns the queue of key, which exists while it has users.
func (t *keyQueueTable) adjustUserCount(key conflictKey, delta int) *keyQueue {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue := t.queues[key]
	if queue == nil {
		if t.queues == nil {
			t.queues = map[conflictKey]*keyQueue{}
		}
		queue = &keyQueue{semaphore: make(chan struct{}, 1)}
		t.queues[key] = queue
	}
	if queue.userCount += delta; queue.userCount == 0 {
		delete(t.queues, key)
	}
	return queue
}

// isKeyInUse reports whether Execute runs a mutation with the same key, which one in a batch would only invalidate.
func (d *Driver) isKeyInUse(mutation *pb.Mutation) bool {
	table := &d.keyQueues
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return len(table.queues) > 0 && table.queues[d.findConflictKey(mutation)] != nil
}

// acquireKey waits for the earlier users of key. Unless it fails, the caller must call release.
func (t *keyQueueTable) acquireKey(ctx context.Context, key conflictKey) (release func(), err error) {
	if key.inode == 0 {
		return func() {}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxKeyWait)
	defer cancel()
	queue := t.adjustUserCount(key, 1)
	select {
	case queue.semaphore <- struct{}{}:
	case <-ctx.Done():
		t.adjustUserCount(key, -1)
		return nil, errKeyContended
	}
	timer := time.AfterFunc(maxKeyHold, func() { <-queue.semaphore })
	return func() {
		if timer.Stop() {
			<-queue.semaphore
		}
		t.adjustUserCount(key, -1)
	}, nil
}
