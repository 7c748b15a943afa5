package transaction

import (
	"context"
	"fmt"
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

var errPending = fmt.Errorf("%w: the transaction is still being driven", ErrRetry)

// IsPrepareDirect reports whether the prepare of request can be proposed without a wait. The caller then passes its outcome to
// FinishPrepare, and otherwise calls Prepare.
func (x *Executor) IsPrepareDirect(request *pb.TransactionRequest) bool {
	if x.queues.queueCount.Load() > 0 && (x.queues.hasQueue(listLockedKeys(request.Prepare.Steps)) || x.queues.isRetained(getPrepareID(request.Prepare))) {
		return false
	}
	keys := x.findPrepareKeys(request)
	return len(keys.leases)+len(keys.edges) == 0
}

// findPrepareKeys returns what to revoke before a prepare. That of a batch is refused instead, since its members must not all wait.
func (x *Executor) findPrepareKeys(request *pb.TransactionRequest) (keys changedKeys) {
	if !request.IsBatch {
		x.inspect(func(state *partition.Partition) { keys = x.findChangedKeys(state, request.Prepare.Steps) })
	}
	return keys
}

// Prepare checks its turn, revokes the copies of what the prepare of request changes, and commits the intent. That then
// blocks new copies until it is resolved.
func (x *Executor) Prepare(ctx context.Context, request *pb.TransactionRequest) (outcome partition.Outcome, err error) {
	preparer := x.takePrepareTicket(request.Prepare)
	defer func() { x.returnPrepareTicket(preparer, request, &outcome) }()
	if !x.admitPrepare(ctx, preparer, request) {
		return partition.Outcome{Disposition: partition.Locked}, nil
	}
	key := partition.GetTransactionKey(request.Prepare.Id)
	x.admittedPrepares.Store(key, preparer)
	defer x.admittedPrepares.CompareAndDelete(key, preparer)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), x.getCallTimeout()) // The coordinator waits as long.
	defer cancel()
	var revoked revocation
	defer revoked.end()
	if err := revoked.revoke(ctx, x.replica, x.findPrepareKeys(request)); err != nil {
		return outcome, err
	}
	command := &pb.PartitionCommand{Prepare: request.Prepare}
	if outcome, err = revoked.commit(x, command); err != nil {
		return outcome, err
	}
	return x.ResumeAfterFreeze(ctx, command, outcome)
}

// admitPrepare reports whether a prepare has its turn. Only a batch waits for it, since it holds neither an intent nor a turn.
func (x *Executor) admitPrepare(ctx context.Context, preparer *ticket, request *pb.TransactionRequest) bool {
	keys, hadTurn := listLockedKeys(request.Prepare.Steps), preparer.hasTurn
	if preparer.hasTurn = false; hadTurn && preparer.hasOvertaken || x.isRepeated(request.Prepare) {
		return true
	}
	if hadTurn { // The reads and local mutations that are waiting now have arrived after its claim.
		keys = slices.DeleteFunc(keys, func(locked key) bool { return locked.delaysOnlyPrepares })
	}
	if !request.IsBatch {
		ctx = getCanceledContext()
	}
	return x.queues.waitForTurn(ctx, preparer, keys, x.getStallPolicy())
}

// isRepeated reports whether an earlier request of the same transaction has had its turn. The tickets that precede prepare are
// then that request's own, or wait for its intent.
func (x *Executor) isRepeated(prepare *pb.Prepare) (isRepeated bool) {
	key := partition.GetTransactionKey(prepare.Id)
	if _, isRepeated = x.admittedPrepares.Load(key); !isRepeated {
		x.inspect(func(state *partition.Partition) { isRepeated = state.HasIntent(key) })
	}
	return isRepeated
}

// FinishPrepare takes the outcome of a direct prepare.
func (x *Executor) FinishPrepare(request *pb.TransactionRequest, outcome *partition.Outcome) {
	if outcome.Disposition != partition.Done {
		x.returnPrepareTicket(x.takePrepareTicket(request.Prepare), request, outcome)
	}
}

func getPrepareID(prepare *pb.Prepare) operationID {
	return operationID{prepare.Id.GetCoordinator(), uint64(partition.GetPriorityTime(prepare))}
}

func (x *Executor) takePrepareTicket(prepare *pb.Prepare) *ticket {
	return x.queues.takeTicket(getPrepareID(prepare), getPreparePriority(prepare))
}

// returnPrepareTicket claims the keys of a prepare that has met a conflict, for its next attempt. A batch has no next attempt.
func (x *Executor) returnPrepareTicket(preparer *ticket, request *pb.TransactionRequest, outcome *partition.Outcome) {
	isRetried := !request.IsBatch && isConflict(getAttemptError(outcome))
	if isRetried {
		x.queues.claim(preparer, listExclusiveKeys(request.Prepare.Steps), false)
	}
	x.queues.returnTicket(preparer, isRetried)
}

// Query returns the participants of a transaction of this partition if it committed, none if it aborted,
// and an error while it is pending.
func (x *Executor) Query(ctx context.Context, id *pb.TransactionID) (participants []*pb.Participant, err error) {
	// The barrier must follow this test. A coordinator that has lost its leadership gives up a transaction whose
	// decision may still apply, and only a barrier that starts after that shows whether it did.
	key := partition.GetTransactionKey(id)
	x.mutex.Lock()
	_, isActive := x.active[key]
	x.mutex.Unlock()
	term := x.replica.GetServingTerm()
	if err := x.replica.WaitReadBarrier(ctx); err != nil {
		return nil, err
	}
	x.inspect(func(state *partition.Partition) { participants = state.GetDecision(key) })
	if participants == nil && isActive {
		return nil, errPending
	}
	// A replica that has stopped serving after the barrier may have discarded its state.
	if participants == nil && (term == 0 || x.replica.GetServingTerm() != term) {
		return nil, fmt.Errorf("%w: the coordinator's leader has changed", ErrRetry)
	}
	return participants, nil
}
