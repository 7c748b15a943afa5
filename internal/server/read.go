package server

import (
	"bytes"
	"context"
	"fmt"

	"github.com/mulberry-render-works/rangefs/internal/lease"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

func (s *server) handleRead(conn *rpc.ServerConn, requestID uint64, payload []byte) {
	e := s.acceptFromClient(conn, requestID, payload)
	if e == nil {
		return
	}
	if len(e.read.Path) > inode.MaxPathLength {
		e.refuse(pb.Status_STATUS_INVALID, fmt.Sprintf("path of %d bytes exceeds the limit of %d", len(e.read.Path), inode.MaxPathLength))
		return
	}
	var holder *lease.Holder
	if e.read.RequestGrants || e.request.RenewLease {
		holder = getConnection(conn).getHolder()
	}
	if e.replica.group.HasLease() {
		e.serveRead(holder, lease.Confirmation{})
		return
	}
	confirmation := lease.Confirmation{Tables: []*lease.Table{e.replica.leases}, Since: s.clock.Now()}
	e.replica.group.ReadBarrier(func(err error) {
		if err != nil {
			e.fail(err)
			return
		}
		e.serveRead(holder, confirmation)
	})
}

// serveRead answers a read that has passed its barrier.
func (e *exchange) serveRead(holder *lease.Holder, confirmation lease.Confirmation) {
	e.barrierIndex = e.replica.appliedIndex.Load()
	if e.needsParentCheck() {
		if e.exceedsFairShare() || !e.server.tasks.spawnWaiter(&e.server.clientWaiters, e.serveReadWithParentCheck) {
			e.refuseOverloaded()
		}
		return
	}
	if disposition := e.executeRead(holder, confirmation); disposition != partition.Locked {
		e.setDisposition(disposition)
		e.reply()
		return
	}
	isSpawned := !e.exceedsFairShare() && e.server.tasks.spawnWaiter(&e.server.clientWaiters, func(ctx context.Context) {
		e.setDisposition(e.repeatWhileLocked(ctx, e.read.Inode, func() partition.Disposition { return e.executeRead(holder, confirmation) }))
		e.reply()
	})
	if !isSpawned {
		e.refuseOverloaded()
	}
}

// repeatWhileLocked executes a read after each applied entry, until it meets no intent or ctx ends.
func (e *exchange) repeatWhileLocked(ctx context.Context, number uint64, execute func() partition.Disposition) partition.Disposition {
	contention := &e.replica.contention
	changed := contention.enter(number)
	defer contention.leave(number)
	for {
		e.resetResponse()
		if disposition := execute(); disposition != partition.Locked || waitForSignal(ctx, changed) != nil {
			return disposition
		}
		changed = contention.getSignal()
	}
}

func (e *exchange) executeRead(holder *lease.Holder, confirmation lease.Confirmation) partition.Disposition {
	var notices []lease.Notice
	r := e.replica
	r.mutex.RLock()
	if r.servingTerm.Load() == 0 { // The term ends before an entry of a later leader applies.
		r.mutex.RUnlock()
		return partition.NotServing
	}
	// An unlink is acknowledged before its intent is resolved. Later intents are concurrent with the read.
	if e.read.Kind == pb.ReadKind_READ_KIND_LIST_DELETED && r.state.HasPendingDeletion(e.barrierIndex) {
		r.mutex.RUnlock()
		return partition.Locked
	}
	e.view = r.state.NewView()
	e.acquireValueBuffer()
	disposition := e.view.Read(&e.credentials, &e.read, &e.response)
	if disposition != partition.Done {
		e.releaseValueBuffer()
	}
	if disposition == partition.Done && len(e.response.Grants) > 0 {
		names := bytes.Split(e.read.Path, []byte("/"))
		r.dropWithheldGrants(&e.response, names)
		notices = e.grantLeases(holder, names, confirmation)
	}
	r.mutex.RUnlock()
	if report := e.response.Garbage; report != nil {
		report.LeaderTime = e.server.clock.WallTime().UnixNano()
	}
	if disposition == partition.Done && e.view.Miss.Directory != 0 {
		r.observeMiss(e.view.Miss)
	}
	if disposition == partition.Done && e.request.RenewLease && e.response.Lease == nil {
		e.grantLeases(holder, nil, confirmation)
	}
	lease.PushNotices(notices)
	return disposition
}

func (e *exchange) grantLeases(holder *lease.Holder, names [][]byte, confirmation lease.Confirmation) []lease.Notice {
	// The clock is read before leadership is confirmed, but after the request arrived, which is all that the
	// expiry needs: the client counts from its send time.
	return e.server.grantor.Grant(holder, e.replica.leases, names, e.request.RenewLease, confirmation, e.server.clock.Now(), &e.response)
}
