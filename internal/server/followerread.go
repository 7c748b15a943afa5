package server

import (
	"context"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/access/router"
	"github.com/mulberry-render-works/rangefs/internal/metadata/edge"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// A follower closes a batch of reads, and then asks its leader for a log index and for the verdicts on their paths. It answers
// them once it has applied that index. It refuses whatever would have to wait for more, and the client then asks the leader.
// The clock only ends waits. See journal/follower-reads.md.

const (
	// maxFollowerBatches bounds the unanswered batches of a replica, and maxFollowerBatchLength the reads of each.
	maxFollowerBatches     = 4
	maxFollowerBatchLength = 2048
	maxFollowerPathSize    = 1024
	// followerBatchTimeout is below the time after which a client turns to the leader.
	followerBatchTimeout = 200 * time.Millisecond
	// followerBackoff is how long a follower refuses reads after a batch has failed.
	followerBackoff = time.Second
)

// followerReads is the queue of a follower's reads. Its mutex is a leaf.
type followerReads struct {
	// task closes the batch after the input of a cycle of the event loop.
	task rpc.Task

	mutex        sync.Mutex
	waiting      []*exchange
	runningCount int
	refusesUntil time.Duration
}

func (e *exchange) isFollowerRead() bool {
	return e.request.AcceptsFollower && len(e.request.Edges) <= maxFollowerPathSize && router.IsFollowerRead(&e.request)
}

// queueFollowerRead takes a read for which isFollowerRead holds.
func (r *replica) queueFollowerRead(e *exchange) {
	queue := &r.followerReads
	queue.mutex.Lock()
	isFirst := len(queue.waiting) == 0
	isRefused := len(queue.waiting) == maxFollowerBatchLength || isFirst && r.server.clock.Now() < queue.refusesUntil
	if !isRefused {
		queue.waiting = append(queue.waiting, e)
	}
	queue.mutex.Unlock()
	if isRefused {
		e.fail(multiraft.ErrNotLeader)
	} else if isFirst && !r.server.node.Transport.Defer(&queue.task) {
		r.startFollowerBatch()
	}
}

// startFollowerBatch closes the batch of the waiting reads, unless too many are running.
func (r *replica) startFollowerBatch() {
	queue := &r.followerReads
	queue.mutex.Lock()
	batch := queue.waiting
	if len(batch) == 0 || queue.runningCount == maxFollowerBatches {
		queue.mutex.Unlock()
		return
	}
	queue.waiting, queue.runningCount = nil, queue.runningCount+1
	queue.mutex.Unlock()
	if !r.server.tasks.trySpawn(func(ctx context.Context) { r.runFollowerBatch(ctx, batch) }) {
		r.runFollowerBatch(r.server.tasks.ctx, batch) // That context has ended.
	}
}

func (r *replica) runFollowerBatch(ctx context.Context, batch []*exchange) {
	ctx, cancel := context.WithTimeout(ctx, followerBatchTimeout)
	defer cancel()
	request := &pb.ReadIndexRequest{ReplicaId: r.group.ReplicaID(), Term: r.group.GetSupportedTerm(), ReadCount: uint64(len(batch))}
	pathIndexes := map[string]int{}
	for _, e := range batch {
		var exists bool
		if e.pathIndex, exists = pathIndexes[string(e.request.Edges)]; !exists {
			e.pathIndex, pathIndexes[string(e.request.Edges)] = len(request.Paths), len(request.Paths)
			request.Paths = append(request.Paths, e.request.Edges)
		}
	}
	reply := r.waitForReadIndex(ctx, request)
	var unflushed *rpc.ServerConn
	for index, e := range batch {
		prefetchLaterReplies(batch[index+1:])
		if reply != nil && e.executeFollowerRead(reply) {
			e.response.ReadReplicaId = e.chooseReadReplica(reply.Shares)
		} else {
			e.path.reset()
			e.setDisposition(partition.NotServing)
		}
		unflushed = e.queueReplyAfter(unflushed)
	}
	flushConnection(unflushed)

	queue := &r.followerReads
	queue.mutex.Lock()
	if queue.runningCount--; reply == nil {
		queue.refusesUntil = r.server.clock.Now() + followerBackoff
	}
	queue.mutex.Unlock()
	r.startFollowerBatch()
}

// waitForReadIndex returns the leader's reply once the replica has applied its index, or nil.
func (r *replica) waitForReadIndex(ctx context.Context, request *pb.ReadIndexRequest) *pb.ReadIndexReply {
	leader, response := r.group.Status().Leader, new(pb.Response)
	if leader == nil || request.Term == 0 {
		return nil
	}
	err := r.server.node.Pool.Call(ctx, r.getAddress(leader), rpc.Method(pb.Method_METHOD_TRANSACTION),
		&pb.Request{FileSystemId: r.fileSystem.id, PartitionId: r.group.ID(), Transaction: &pb.TransactionRequest{ReadIndex: request}}, response)
	reply := response.ReadIndex
	// Only the indexes of logs with equal counts of recoveries are comparable.
	if err != nil || len(reply.GetPaths()) != len(request.Paths) || response.RecoveryCount != r.countRecoveries() {
		return nil
	}
	for r.getStatus().appliedIndex < reply.Index {
		if applied := r.GetApplySignal(); r.getStatus().appliedIndex < reply.Index && waitForSignal(ctx, applied) != nil {
			return nil
		}
	}
	return reply
}

// executeFollowerRead reports whether it has set the response.
func (e *exchange) executeFollowerRead(reply *pb.ReadIndexReply) bool {
	r, verdict := e.replica, reply.Paths[e.pathIndex]
	if verdict.CheckedIndex == 0 || !edge.PermitsSearch(verdict.Permissions, &e.credentials) {
		return false
	}
	if len(e.request.Edges) > 0 {
		e.path.isChecked, e.path.permissions = true, append(e.path.permissions, verdict.Permissions...)
		// The last edge may be the last component of the call, which must still name the inode at the instant of the read.
		if e.read.Kind != pb.ReadKind_READ_KIND_LOOKUP || len(e.read.Path) == 0 || e.read.Path[0] == '.' {
			e.read.Condition = &pb.NameCondition{ObservedIndex: verdict.CheckedIndex}
		}
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	// The restore of a snapshot empties the state first.
	return r.getStatus().appliedIndex >= reply.Index && !r.getStatus().isRecoveryUnchecked &&
		e.readState() == partition.Done && e.response.Status == pb.Status_STATUS_OK
}

// serveReadIndex answers the batch of a follower after its barrier.
func (e *exchange) serveReadIndex(barrierError error) {
	if barrierError != nil {
		e.fail(barrierError)
		return
	}
	r, request := e.replica, e.request.Transaction.ReadIndex
	verdicts, reply := make([]pb.PathVerdict, len(request.Paths)), &pb.ReadIndexReply{Shares: r.spreading.getShares()}
	r.mutex.RLock()
	status := r.getStatus()
	for index, encoded := range request.Paths {
		verdict := &verdicts[index]
		if reply.Paths = append(reply.Paths, verdict); e.checkFollowerPath(encoded) {
			verdict.CheckedIndex, verdict.Permissions = status.appliedIndex, append(verdict.Permissions, e.path.permissions...)
		}
	}
	r.mutex.RUnlock()
	if e.path.reset(); status.servingTerm == 0 {
		e.fail(multiraft.ErrNotLeader)
		return
	}
	reply.Index, e.response.ReadIndex = status.appliedIndex, reply
	r.spreading.countFollowerReads(request.ReplicaId, request.ReadCount)
	r.group.SendCommitIndex(request.ReplicaId)
	e.reply()
}

// checkFollowerPath reports whether the encoded edges hold now, for uid 0. The caller holds the replica's mutex. A missing copy
// is registered when the client repeats its read here.
func (e *exchange) checkFollowerPath(encoded []byte) bool {
	e.path.reset()
	e.request.Edges, e.request.RequestsEdgePermissions, e.credentials.Uid = encoded, true, 0
	return len(encoded) == 0 || e.decodePath() == nil && e.checkEdges() == partition.Done && e.path.verdict == pathValid &&
		len(e.path.permissions) <= edge.MaxSharedPermissions
}
