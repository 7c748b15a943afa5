package server

import (
	"cmp"
	"context"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// handleTransaction answers a message from the leader of another partition. Only one that may have to wait for
// more than its commit or its read barrier gets a goroutine.
func (s *server) handleTransaction(conn *rpc.ServerConn, requestID uint64, payload []byte) {
	e := s.accept(conn, requestID, payload, false)
	if e == nil {
		return
	}
	switch request := e.request.Transaction; {
	case (request.GetPrepare() != nil || request.GetFetch() != nil || len(request.GetFetches()) > 0 || request.GetReadIndex() != nil) && e.refuseUnflushed():
	case e.replica.defersPrepare(request):
		e.fail(errUncheckedRecovery)
	case request.GetPrepare() != nil && e.replica.executor.IsPrepareDirect(request):
		e.proposeAsParticipant(request.EarlierResolve, &pb.PartitionCommand{Prepare: request.Prepare})
	case request.GetPrepare() != nil:
		e.serveBlocking((*exchange).servePrepare)
	case request.GetClaim().GetPrepare() != nil:
		e.serveBlocking((*exchange).serveClaim)
	case request.GetResolve() != nil:
		e.proposeAsParticipant(nil, &pb.PartitionCommand{Resolve: request.Resolve})
	case request.GetReadIndex() != nil:
		e.replica.group.ReadBarrierFor(request.ReadIndex.ReplicaId, request.ReadIndex.Term, e.serveReadIndex)
	case request.GetEdges() != nil:
		e.serveBlocking((*exchange).serveEdges)
	case request.GetUsage() != nil:
		e.serveBlocking((*exchange).serveUsage)
	case request.GetTrashPurge() != nil:
		e.setDisposition(e.replica.acceptPurge(request.TrashPurge))
		e.reply()
	case request.GetQuery() != nil:
		e.serveBlocking(func(e *exchange, ctx context.Context) (err error) {
			e.response.Participants, err = e.replica.executor.Query(ctx, request.Query)
			return err
		})
	case request.GetFetch() != nil || len(request.GetFetches()) > 0:
		e.replica.group.ReadBarrier(e.serveFetch)
	default:
		e.refuse(pb.Status_STATUS_INVALID, "the transaction request is empty")
	}
}

// proposeAsParticipant proposes earlierResolve, unless it is nil, and then command.
func (e *exchange) proposeAsParticipant(earlierResolve *pb.Resolve, command *pb.PartitionCommand) {
	var err error
	set := e.takeProposalSet(finishParticipation)
	if earlierResolve != nil {
		err = set.addChecked(e.replica, &pb.PartitionCommand{Resolve: earlierResolve})
	}
	if err = cmp.Or(err, set.addChecked(e.replica, command)); err != nil {
		e.fail(err)
		return
	}
	set.propose(e.replica.group)
}

func finishParticipation(set *proposalSet) (hasResponse bool) {
	e, first, last := set.exchange, &set.proposals[0], &set.proposals[len(set.proposals)-1]
	if last.err != nil {
		e.fail(last.err)
		return false
	}
	request, outcome := e.request.Transaction, &last.outcome
	isEarlierResolved := first != last && first.err == nil && first.outcome.Disposition == partition.Done
	if !outcome.IsFrozen {
		e.finishStep(outcome, isEarlierResolved)
		return true
	}
	command := &pb.PartitionCommand{Prepare: request.Prepare}
	if request.Prepare == nil {
		command.Resolve = request.Resolve
	}
	e.serveBlocking(func(e *exchange, ctx context.Context) error {
		outcome, err := e.replica.executor.ResumeAfterFreeze(ctx, command, *outcome)
		if err == nil {
			e.finishStep(&outcome, isEarlierResolved)
		}
		return err
	})
	return false
}

// finishStep takes the outcome of a direct prepare or of a resolve.
func (e *exchange) finishStep(outcome *partition.Outcome, isEarlierResolved bool) {
	if e.request.Transaction.Prepare != nil {
		e.replica.executor.FinishPrepare(e.request.Transaction, outcome)
	}
	e.setParticipantOutcome(outcome, isEarlierResolved)
}

// handleBlocking serves a request of a peer or an administrator on its own goroutine.
func (s *server) handleBlocking(conn *rpc.ServerConn, requestID uint64, payload []byte, serve func(*exchange, context.Context) error) {
	if e := s.accept(conn, requestID, payload, false); e != nil {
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

// commit proposes a command and reports its disposition and its index.
func (e *exchange) commit(command *pb.PartitionCommand) error {
	outcome, err := e.replica.Commit(command)
	e.response.IntentIndex = outcome.IntentIndex
	e.setDisposition(outcome.Disposition)
	return err
}

func (e *exchange) servePrepare(ctx context.Context) error {
	request, isResolved := e.request.Transaction, false
	if request.EarlierResolve != nil { // The operations that precede the prepare may need it.
		outcome, err := e.replica.Commit(&pb.PartitionCommand{Resolve: request.EarlierResolve})
		isResolved = err == nil && outcome.Disposition == partition.Done
	}
	outcome, err := e.replica.executor.Prepare(ctx, request)
	e.setParticipantOutcome(&outcome, isResolved)
	return err
}

// serveClaim answers the fetches of the request once its transaction has its turn.
func (e *exchange) serveClaim(ctx context.Context) error {
	request := e.request.Transaction
	disposition := e.replica.executor.ClaimKeys(ctx, request.Claim)
	if e.setDisposition(disposition); disposition != partition.Done || len(request.Fetches) == 0 {
		return nil
	}
	if err := e.replica.group.WaitReadBarrier(ctx); err != nil {
		return err
	}
	e.fetchKeys(request.Fetches)
	return nil
}

// setParticipantOutcome sets the response to a prepare or a resolve.
func (e *exchange) setParticipantOutcome(outcome *partition.Outcome, isEarlierResolved bool) {
	e.response.IntentIndex, e.response.Inode = outcome.IntentIndex, outcome.Result.Inode
	if outcome.Disposition == partition.Locked && e.request.Transaction.Prepare != nil {
		e.setDisposition(partition.Outdated)
		e.response.HasMore = outcome.IsFrozen // The coordinator repeats the prepare.
	} else {
		e.setDisposition(outcome.Disposition)
	}
	if isEarlierResolved {
		e.response.ResolvedCount = 1
	}
}

// serveFetch answers the reads of a coordinator after their barrier. Only a single one waits for intents.
func (e *exchange) serveFetch(barrierError error) {
	switch request := e.request.Transaction; {
	case barrierError != nil:
		e.fail(barrierError)
	case request.Fetch == nil:
		e.fetchKeys(request.Fetches)
		e.reply()
	case e.fetchKey() == partition.Done:
		e.reply()
	default:
		e.serveBlocking(func(e *exchange, ctx context.Context) error {
			disposition := e.repeatWhileLocked(ctx, request.Fetch.Parent, e.fetchKey)
			if disposition == partition.Locked {
				disposition = partition.Outdated // The coordinator repeats the mutation after a conflict.
			}
			e.setDisposition(disposition)
			return nil
		})
	}
}

// fetchKey sets the response to a fetch, which is meaningful only if it returns Done.
func (e *exchange) fetchKey() partition.Disposition {
	var fetched pb.Fetched
	view := e.replica.LockState().NewView()
	disposition := view.Fetch(e.request.Transaction.Fetch, &fetched)
	e.replica.UnlockState()
	e.response.Attributes, e.response.HasMore = append(e.response.Attributes[:0], fetched.Attributes...), fetched.HasEntries
	e.response.Inode, e.response.Type, e.response.Generation = fetched.Inode, fetched.Type, fetched.Generation
	e.replica.refuseRestoreOverQuota(e.request.Transaction.Fetch, &fetched)
	e.response.RestoreErrno, e.response.TrashedSize = fetched.RestoreErrno, fetched.TrashedSize
	return disposition
}

func (e *exchange) fetchKeys(keys []*pb.LeaseKey) {
	results := make([]pb.Fetched, len(keys))
	e.response.Fetched = make([]*pb.Fetched, len(keys))
	state := e.replica.LockState()
	for index, key := range keys {
		view, fetched := state.NewView(), &results[index]
		fetched.IsUnavailable = view.Fetch(key, fetched) != partition.Done
		e.response.Fetched[index] = fetched
	}
	e.replica.UnlockState()
	for index, key := range keys {
		e.replica.refuseRestoreOverQuota(key, &results[index])
	}
}
