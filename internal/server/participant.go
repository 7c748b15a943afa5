package server

import (
	"context"

	"github.com/mulberry-render-works/rangefs/internal/partition"
	"github.com/mulberry-render-works/rangefs/internal/rpc"
	pb "github.com/mulberry-render-works/rangefs/proto"
)

// handleTransaction answers a message from the leader of another partition.
func (s *server) handleTransaction(conn *rpc.ServerConn, requestID uint64, payload []byte) {
	s.handleBlocking(conn, requestID, payload, (*exchange).serveTransaction)
}

// handleBlocking serves a request of a peer or an administrator on its own goroutine.
func (s *server) handleBlocking(conn *rpc.ServerConn, requestID uint64, payload []byte, serve func(*exchange, context.Context) error) {
	e := s.accept(conn, requestID, payload)
	if e == nil {
		return
	}
	isSpawned := s.tasks.spawnWaiter(&s.peerWaiters, func(ctx context.Context) {
		if err := serve(e, ctx); err != nil {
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
		err = e.commit(&pb.PartitionCommand{Resolve: request.Resolve})
	case request.GetQuery() != nil:
		e.response.Participants, err = e.replica.driver.Query(ctx, request.Query)
	case request.GetFetch() != nil:
		err = e.serveFetch(ctx, request.Fetch)
	default:
		e.response.Status, e.response.Message = pb.Status_STATUS_INVALID, "the transaction request is empty"
	}
	return err
}

// commit proposes a command and reports its disposition and its index.
func (e *exchange) commit(command *pb.PartitionCommand) error {
	outcome, err := e.replica.Commit(command)
	e.response.IntentIndex = outcome.IntentIndex
	e.setDisposition(outcome.Disposition)
	return err
}

func (e *exchange) servePrepare(ctx context.Context, prepare *pb.Prepare) error {
	e.replica.contention.yield(ctx, prepare.Steps)
	outcome, err := e.replica.driver.Prepare(ctx, prepare)
	if outcome.Disposition == partition.Locked {
		outcome.Disposition = partition.Outdated
	}
	e.response.IntentIndex, e.response.Inode = outcome.IntentIndex, outcome.Result.Inode
	e.setDisposition(outcome.Disposition)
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
