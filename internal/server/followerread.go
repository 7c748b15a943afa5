package server

import (
	"context"
	"sync"

	"github.com/mulberry-render-works/rangefs/internal/lease"
	"github.com/mulberry-render-works/rangefs/internal/multiraft"
	pb "github.com/mulberry-render-works/rangefs/proto"
)

// followerReads batches the reads of a follower. One barrier is in flight at a time, and a read never joins
// one that began before it. See journal/absent-names.md.
type followerReads struct {
	mutex     sync.Mutex
	waiting   []*exchange
	isRunning bool
}

func (r *replica) queueFollowerRead(e *exchange) {
	reads := &r.followerReads
	reads.mutex.Lock()
	isFull, wasRunning := len(reads.waiting) >= maxWaitingRequests, reads.isRunning
	if !isFull {
		reads.waiting, reads.isRunning = append(reads.waiting, e), true
	}
	reads.mutex.Unlock()
	if isFull {
		e.refuseOverloaded()
	} else if !wasRunning {
		r.server.tasks.spawn(r.serveFollowerReads)
	}
}

func (r *replica) serveFollowerReads(ctx context.Context) {
	for reads := &r.followerReads; ; {
		reads.mutex.Lock()
		batch := reads.waiting
		reads.waiting, reads.isRunning = nil, len(batch) > 0
		reads.mutex.Unlock()
		if len(batch) == 0 {
			return
		}
		isCurrent := r.catchUpWithLeader(ctx)
		for _, e := range batch {
			if e.read.RequestGrants, e.request.RenewLease = false, false; isCurrent {
				e.serveRead(nil, lease.Confirmation{})
			} else {
				e.fail(multiraft.ErrNotLeader)
			}
		}
	}
}

// catchUpWithLeader reports whether the replica has applied all that the leader had at some time during the call.
func (r *replica) catchUpWithLeader(ctx context.Context) bool {
	entry := r.fileSystem.routes.GetRoute().GetPartition(r.group.ID())
	if entry == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	var response pb.Response
	request := &pb.Request{FileSystemId: r.fileSystem.id, Read: &pb.Read{Kind: pb.ReadKind_READ_KIND_GET_MANY_ATTRIBUTES, Inode: entry.Start}}
	if _, err := r.server.caller.Call(ctx, entry, pb.Method_METHOD_READ, request, &response); err != nil || response.Status != pb.Status_STATUS_OK {
		return false
	}
	changed := r.contention.enter(0)
	defer r.contention.leave(0)
	for ; r.appliedIndex.Load() < response.AppliedIndex; changed = r.contention.getSignal() {
		if waitForSignal(ctx, changed) != nil {
			return false
		}
	}
	return true
}
