package server

import (
	"context"
	"fmt"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/edge"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

func (s *server) handleRead(conn *rpc.ServerConn, requestID uint64, payload []byte) {
	e := s.acceptFromClient(conn, requestID, payload, true)
	if e == nil {
		return
	}
	if len(e.read.Path) > inode.MaxPathLength {
		e.refuse(pb.Status_STATUS_INVALID, fmt.Sprintf("path of %d bytes exceeds the limit of %d", len(e.read.Path), inode.MaxPathLength))
		return
	}
	e.schedule(true, len(payload))
}

func (e *exchange) startRead() {
	if e.request.SnapshotId != 0 {
		e.startSnapshotRead()
		return
	}
	if e.isOnFollower {
		e.replica.queueFollowerRead(e)
		return
	}
	if e.read.MaxHintCount > 0 && e.answerUnconfirmed() {
		return
	}
	if e.request.AcceptsFollower {
		e.replica.spreading.readCount.Add(1)
	}
	if e.handleBarrier == nil {
		e.handleBarrier = e.onReadBarrier
	}
	e.startReadBarrier(e.handleBarrier)
}

// onReadBarrier answers a read whose barrier has ended.
func (e *exchange) onReadBarrier(err error) {
	if e.prefetchForReply(); err != nil {
		e.fail(err)
		return
	}
	e.barrierIndex = e.replica.getStatus().appliedIndex
	if e.needsParentCheck() {
		e.spawnRead(e.serveReadWithParentCheck)
		return
	}
	if e.read.Kind == pb.ReadKind_READ_KIND_CLAIM_NAME {
		e.spawnRead(e.serveNameClaim)
		return
	}
	if e.cost <= maxInlineReadCost {
		if disposition := e.executeRead(); disposition != partition.Locked && e.path.missingEdges == 0 {
			e.setDisposition(disposition)
			e.reply()
			return
		}
	}
	e.spawnRead(func(ctx context.Context) {
		e.setDisposition(e.repeatUntilChecked(ctx, e.read.Inode, e.executeRead))
		e.reply()
	})
}

// spawnRead runs serve on its own goroutine, or refuses the request if too many wait.
func (e *exchange) spawnRead(serve func(context.Context)) {
	if e.exceedsFairShare() || !e.server.tasks.spawnWaiter(&e.server.clientWaiters, serve) {
		e.refuseOverloaded()
	}
}

func (e *exchange) serveNameClaim(ctx context.Context) {
	read := &e.read
	if e.replica.executor.ClaimName(ctx, read.StartOffset, read.Inode, read.Path, time.Duration(read.Limit)*time.Millisecond) != partition.Done {
		e.setDisposition(partition.Locked)
	}
	e.reply()
}

// repeatWhileLocked executes a read after each applied entry, until it meets no intent or ctx ends.
func (e *exchange) repeatWhileLocked(ctx context.Context, number uint64, execute func() partition.Disposition) partition.Disposition {
	return e.replica.executor.RepeatWhileLocked(ctx, number, func() partition.Disposition {
		e.resetResponse()
		return execute()
	})
}

// executeRead checks the edges of the request and reads, at one instant.
func (e *exchange) executeRead() partition.Disposition {
	r := e.replica
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if r.GetServingTerm() == 0 { // The term ends before an entry of a later leader applies.
		return partition.NotServing
	}
	if len(e.request.Edges) > 0 {
		if disposition := e.checkEdges(); e.path.verdict != pathValid {
			e.response.Status = pb.Status_STATUS_PATH_REFUSED
			return disposition
		}
	}
	// An unlink is acknowledged before its intent is resolved. Later intents are concurrent with the read.
	if e.read.Kind == pb.ReadKind_READ_KIND_LIST_DELETED && r.state.HasPendingDeletion(e.barrierIndex) {
		return partition.Locked
	}
	disposition := e.readState()
	if e.request.AcceptsFollower {
		e.response.ReadReplicaId = e.chooseReadReplica(r.spreading.getShares())
	}
	return disposition
}

// readState sets the response to a read. The caller holds the replica's mutex.
func (e *exchange) readState() partition.Disposition {
	r := e.replica
	e.view = r.state.NewView()
	e.acquireValueBuffer()
	disposition := e.view.Read(&e.credentials, &e.read, &e.response)
	if disposition != partition.Done {
		e.releaseValueBuffer()
	} else if e.request.RequestsEdgePermissions && e.read.Kind == pb.ReadKind_READ_KIND_LOOKUP {
		if directory, found := e.view.GetInode(e.read.Inode); found { // Its permissions follow those of the edges.
			e.path.permissions = edge.AppendPermissions(e.path.permissions, &directory)
		}
	}
	if e.response.ResolvedInodes != nil && (r.getStatus().isRecoveryUnchecked || e.server.node.GetClusterVersion() < schema.Version3) {
		e.response.ResolvedInodes = nil // They would become hints that this partition cannot check.
	}
	if report := e.response.Garbage; report != nil {
		report.LeaderTime = e.server.clock.WallTime().UnixNano()
	}
	return disposition
}
