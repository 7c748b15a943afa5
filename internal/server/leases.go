package server

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/lease"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/server/transaction"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// renewalBarrierTimeout bounds the read barriers of a renewal. Grants of a slower partition are revoked.
const renewalBarrierTimeout = 100 * time.Millisecond

var errLeasesOutstanding = fmt.Errorf("%w: waiting for the path-cache leases of clients to expire", transaction.ErrRetry)

// RevokeLeases implements transaction.Replica.
func (r *replica) RevokeLeases(ctx context.Context, keys []*pb.LeaseKey) (term uint64, release func(), err error) {
	block, notices := r.leases.Revoke(keys, r.server.clock.Now())
	lease.PushNotices(notices)
	if block.Term != 0 && block.HasInheritedWait(r.server.clock.Now()) {
		r.withholdKeys(ctx, block, keys)
	}
	if block.Term == 0 {
		err = multiraft.ErrNotLeader
	} else if r.server.waitForBlock(ctx, block) > 0 {
		err = errLeasesOutstanding
	}
	if err != nil {
		block.Release()
		return 0, nil, err
	}
	return block.Term, block.Release, nil
}

// waitForBlock waits until no client can use the revoked grants or ctx ends, and returns the remaining wait.
func (s *server) waitForBlock(ctx context.Context, block *lease.Block) time.Duration {
	for {
		remaining := block.GetRemainingWait(s.clock.Now())
		if remaining == 0 || ctx.Err() != nil {
			return remaining
		}
		waitContext, cancel := context.WithTimeout(ctx, remaining)
		_ = waitForSignal(waitContext, block.Changed)
		cancel()
	}
}

func (s *server) handleRenewal(conn *rpc.ServerConn, requestID uint64, _ []byte) {
	e, holder := s.newExchange(conn, requestID), getConnection(conn).getHolder()
	e.request = pb.Request{RenewLease: true} // The payload is not decoded; this labels the request in the metrics.
	renew := func(confirmation lease.Confirmation) {
		var notices []lease.Notice
		e.response.Lease, notices = s.grantor.Renew(holder, confirmation, s.clock.Now())
		lease.PushNotices(notices)
		e.reply()
	}
	unconfirmed := s.grantor.FindUnconfirmed(holder, s.clock.Now())
	if len(unconfirmed) == 0 {
		renew(lease.Confirmation{})
	} else if !s.tasks.spawnWaiter(&s.clientWaiters, func(ctx context.Context) { renew(s.confirmLeadership(ctx, unconfirmed)) }) {
		e.refuseOverloaded()
	}
}

// confirmLeadership runs a read barrier for each table's partition, and returns those that passed.
func (s *server) confirmLeadership(ctx context.Context, tables []*lease.Table) lease.Confirmation {
	ctx, cancel := context.WithTimeout(ctx, renewalBarrierTimeout)
	defer cancel()
	confirmation := lease.Confirmation{Tables: make([]*lease.Table, len(tables)), Since: s.clock.Now()}
	var barriers sync.WaitGroup
	for index, table := range tables {
		barriers.Go(func() {
			if target := s.getReplica(table.PartitionID()); target != nil && target.leases == table && target.WaitReadBarrier(ctx) == nil {
				confirmation.Tables[index] = table
			}
		})
	}
	barriers.Wait()
	return confirmation
}

func (s *server) handleAcknowledgement(conn *rpc.ServerConn, requestID uint64, payload []byte) {
	var acknowledgement pb.LeaseAcknowledgement
	if err := acknowledgement.UnmarshalVT(payload); err != nil {
		conn.ReplyError(requestID, fmt.Errorf("malformed acknowledgement: %w", err))
		return
	}
	s.grantor.Acknowledge(getConnection(conn).getHolder(), &acknowledgement)
	conn.Reply(requestID, &pb.Empty{})
}

func (s *server) handleRelease(conn *rpc.ServerConn, requestID uint64, _ []byte) {
	if state := getConnection(conn); state.holder != nil {
		s.grantor.Release(state.holder)
	}
	conn.Reply(requestID, &pb.Empty{})
}
