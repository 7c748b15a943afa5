package server

import (
	"context"
	"sync/atomic"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// handleTransaction answers a message from the leader of another partition. Only one that may have to wait for
// more than its commit gets a goroutine.
func (s *server) handleTransaction(conn *rpc.ServerConn, requestID uint64, payload []byte) {
	e := s.accept(conn, requestID, payload)
	if e == nil {
		return
	}
	switch request := e.request.Transaction; {
	case e.replica.defersPrepare(request):
		e.refuse(pb.Status_STATUS_RETRY, uncheckedRecoveryMessage)
	case request.GetPrepare() != nil && e.replica.canPrepareAtOnce(request):
		e.proposeAsParticipant(request.EarlierResolve, &pb.PartitionCommand{Prepare: request.Prepare})
	case request.GetResolve() != nil:
		e.proposeAsParticipant(nil, &pb.PartitionCommand{Resolve: request.Resolve})
	default:
		e.serveBlocking((*exchange).serveTransaction)
	}
}

// canPrepareAtOnce reports whether a prepare need not yield to waiting requests or revoke leases.
func (r *replica) canPrepareAtOnce(request *pb.TransactionRequest) bool {
	if r.contention.isContended(request.Prepare.Steps) || r.getPrepareDelay(request.Prepare.Steps) > 0 {
		return false
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return request.IsBatch || len(r.state.GetLeaseKeys(request.Prepare.Steps)) == 0
}

// participation is a request of a coordinator that is answered when its one or two commands have finished.
type participation struct {
	exchange             *exchange
	earlierResolve, main participantProposal
	pendingCount         atomic.Int32
}

// participantProposal is one command of a participation.
type participantProposal struct {
	owner       *participation
	encoded     []byte
	disposition partition.Disposition
	err         error
}

func (p *participantProposal) Command() []byte { return p.encoded }

func (p *participantProposal) Fail(err error) {
	if e := p.complete(&partition.Outcome{}, err); e != nil {
		e.reply()
	}
}

// complete records the end of the command. It returns the exchange if the caller must send its response.
func (p *participantProposal) complete(outcome *partition.Outcome, err error) *exchange {
	owner, e := p.owner, p.owner.exchange
	if p.disposition, p.err = outcome.Disposition, err; p == &owner.main {
		e.setParticipantOutcome(outcome)
	}
	if owner.pendingCount.Add(-1) > 0 {
		return nil
	}
	if owner.main.err != nil {
		e.fail(owner.main.err)
		return nil
	}
	if earlier := &owner.earlierResolve; earlier.owner != nil && earlier.err == nil && earlier.disposition == partition.Done {
		e.response.ResolvedCount = 1
	}
	return e
}

// proposeAsParticipant proposes earlierResolve, unless it is nil, and then command. The commands of one read of
// the socket share a log entry.
func (e *exchange) proposeAsParticipant(earlierResolve *pb.Resolve, command *pb.PartitionCommand) {
	state := &participation{exchange: e}
	connection, target := getConnection(e.conn), e.replica
	enqueue := func(proposal *participantProposal, command *pb.PartitionCommand) {
		var err error
		proposal.owner = state
		if proposal.encoded, err = target.encodeCommand(command); err != nil {
			proposal.Fail(err)
		} else {
			connection.enqueue(target.group, proposal)
		}
	}
	state.pendingCount.Store(1)
	if earlierResolve != nil {
		state.pendingCount.Store(2)
		enqueue(&state.earlierResolve, &pb.PartitionCommand{Resolve: earlierResolve})
	}
	enqueue(&state.main, command)
}

// handleBlocking serves a request of a peer or an administrator on its own goroutine.
func (s *server) handleBlocking(conn *rpc.ServerConn, requestID uint64, payload []byte, serve func(*exchange, context.Context) error) {
	if e := s.accept(conn, requestID, payload); e != nil {
		e.serveBlocking(serve)
	}
}

func (e *exchange) serveBlocking(serve func(*exchange, context.Context) error) {
	s := e.server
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
		err = e.servePrepare(ctx, request)
	case request.GetEdges() != nil:
		err = e.serveEdges(ctx)
	case request.GetQuery() != nil:
		e.response.Participants, err = e.replica.driver.Query(ctx, request.Query)
	case request.GetFetch() != nil:
		err = e.serveFetch(ctx, request.Fetch)
	case len(request.GetFetches()) > 0:
		if err = e.replica.WaitReadBarrier(ctx); err == nil {
			e.fetchKeys(request.Fetches)
		}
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

func (e *exchange) servePrepare(ctx context.Context, request *pb.TransactionRequest) (err error) {
	var outcome partition.Outcome
	isResolved := false
	if request.EarlierResolve != nil { // The waiting requests may need it.
		outcome, err = e.replica.Commit(&pb.PartitionCommand{Resolve: request.EarlierResolve})
		isResolved = err == nil && outcome.Disposition == partition.Done
	}
	if delay := e.replica.getPrepareDelay(request.Prepare.Steps); delay > 0 {
		_ = clock.Sleep(ctx, delay) // The end of ctx only shortens the delay.
	}
	e.replica.contention.yield(ctx, request.Prepare.Steps)
	if request.IsBatch {
		outcome, err = e.replica.Commit(&pb.PartitionCommand{Prepare: request.Prepare})
	} else {
		outcome, err = e.replica.driver.Prepare(ctx, request.Prepare)
	}
	if e.setParticipantOutcome(&outcome); isResolved {
		e.response.ResolvedCount = 1
	}
	return err
}

// setParticipantOutcome sets the response to a prepare or a resolve.
func (e *exchange) setParticipantOutcome(outcome *partition.Outcome) {
	e.response.IntentIndex, e.response.Inode = outcome.IntentIndex, outcome.Result.Inode
	if outcome.Disposition == partition.Locked || outcome.Disposition == partition.Outdated {
		for _, step := range e.request.Transaction.Prepare.GetSteps() {
			if isExclusiveStep(step) {
				e.replica.reservations.recordConflict(step.Inode, e.server.clock.Now())
			}
		}
	}
	if outcome.Disposition == partition.Locked && e.request.Transaction.Prepare != nil {
		e.setDisposition(partition.Outdated)
	} else {
		e.setDisposition(outcome.Disposition)
	}
}

func (e *exchange) serveFetch(ctx context.Context, key *pb.LeaseKey) error {
	if err := e.replica.WaitReadBarrier(ctx); err != nil {
		return err
	}
	e.setDisposition(e.repeatWhileLocked(ctx, key.Parent, func() partition.Disposition { return e.fetchKey(key) }))
	return nil
}

// fetchKey sets the response to a fetch, which is meaningful only if it returns Done.
func (e *exchange) fetchKey(key *pb.LeaseKey) partition.Disposition {
	var fetched pb.Fetched
	view := e.replica.LockState().NewView()
	disposition := view.Fetch(key, &fetched)
	e.replica.UnlockState()
	e.response.Attributes, e.response.HasMore = append(e.response.Attributes[:0], fetched.Attributes...), fetched.HasEntries
	e.response.Inode, e.response.Type = fetched.Inode, fetched.Type
	return disposition
}

func (e *exchange) fetchKeys(keys []*pb.LeaseKey) {
	results := make([]pb.Fetched, len(keys))
	e.response.Fetched = make([]*pb.Fetched, len(keys))
	state := e.replica.LockState()
	defer e.replica.UnlockState()
	for index, key := range keys {
		view, fetched := state.NewView(), &results[index]
		fetched.IsUnavailable = view.Fetch(key, fetched) != partition.Done
		e.response.Fetched[index] = fetched
	}
}
