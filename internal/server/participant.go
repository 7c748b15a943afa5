package server

import (
	"context"

	"github.com/mulberry-render-works/rangefs/internal/partition"
	"github.com/mulberry-render-works/rangefs/internal/rpc"
	pb "github.com/mulberry-render-works/rangefs/proto"
)

// handleTransaction answers a message from the leader of another partition.
func (s *server) handleTransaction(conn *rpc.ServerConn, requestID uint64, payload []byte) {
	e := s.accept(conn, requestID, payload)
	if e == nil {
		return
	}
	isSpawned := s.tasks.spawnWaiter(&s.peerWaiters, func(ctx context.Context) {
		if err := e.serveTransaction(ctx); err != nil {
			e.fail(err)
			return
		}
		e.reply()
	})
	if !isSpawned {
		e.refuseOverloaded()
	}
}

func (e *exchange) serveTransaction(ctx context.Context) (err error) {
	switch request := e.request.Transaction; {
	case request.GetPrepare() != nil:
		err = e.servePrepare(ctx, request.Prepare)
	case request.GetResolve() != nil:
		_, err = e.replica.Commit(&pb.PartitionCommand{Resolve: request.Resolve})
	case request.GetQuery() != nil:
		e.response.Participants, err = e.replica.driver.Query(ctx, request.Query)
	case request.GetFetch() != nil:
		err = e.serveFetch(ctx, request.Fetch)
	default:
		e.response.Status, e.response.Message = pb.Status_STATUS_INVALID, "the transaction request is empty"
	}
	return err
}

func (e *exchange) servePrepare(ctx context.Context, prepare *pb.Prepare) error {
	e.replica.contention.yield(ctx, prepare.Steps)
	outcome, err := e.replica.driver.Prepare(ctx, prepare)
	switch outcome.Disposition {
	case partition.Locked, partition.Outdated, partition.NeedsRevocation:
		e.response.Status = pb.Status_STATUS_CONFLICT
	default:
		e.response.IntentIndex, e.response.Inode = outcome.IntentIndex, outcome.Result.Inode
		e.setDisposition(outcome.Disposition)
	}
	return err
}

func (e *exchange) serveFetch(ctx context.Context, key *pb.LeaseKey) error {
	if err := e.replica.WaitReadBarrier(ctx); err != nil {
		return err
	}
	e.setDisposition(e.repeatWhileLocked(ctx, key.Parent, func() (disposition partition.Disposition) {
		e.replica.Inspect(func(state *partition.Partition) {
			view := state.NewView()
			disposition = view.Fetch(key, &e.response)
		})
		return disposition
	}))
	return nil
}
