package transaction

import (
	"context"
	"errors"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/access/router"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// RecoveryInterval is how often Recover is called while a leader has intents or decisions. An intent is
	// old once it has outlived a whole interval.
	RecoveryInterval = 100 * time.Millisecond
	// forgetPeriod is the number of intervals for which resolved decisions are collected into one command.
	forgetPeriod = 5
	// maxRecoveriesPerInterval bounds the background tasks that one call of Recover starts.
	maxRecoveriesPerInterval = 256
)

type recoveryState struct {
	intervalCount int
	// previousIndex is the applied index at the previous call of Recover.
	previousIndex uint64
	// querying holds the intents whose coordinator is being asked.
	querying map[partition.TransactionKey]struct{}
}

// Recover starts the work that failures have left: it asks about old intents, resolves the decisions of
// earlier leaders, and forgets the resolved ones. It does not block.
func (x *Executor) Recover() {
	var tasks []func(context.Context)
	x.inspect(func(state *partition.Partition) {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		for key, intent := range state.Intents() {
			if intent.Index <= x.recovery.previousIndex && len(tasks) < maxRecoveriesPerInterval && addKey(&x.recovery.querying, key) {
				tasks = append(tasks, func(ctx context.Context) { x.recoverIntent(ctx, key) })
			}
		}
		for key, participants := range state.Decisions() {
			if len(tasks) < maxRecoveriesPerInterval && addKey(&x.active, key) {
				tasks = append(tasks, func(ctx context.Context) { x.resolveDecision(ctx, &committedTransaction{key, participants}) })
			}
		}
		x.recovery.previousIndex = state.AppliedIndex()
		if x.recovery.intervalCount++; x.recovery.intervalCount%forgetPeriod == 0 && len(x.resolved) > 0 {
			ids := x.resolved
			x.resolved = nil
			tasks = append(tasks, func(context.Context) { x.forgetDecisions(ids) })
		}
	})
	for _, task := range tasks {
		x.replica.Spawn(task)
	}
}

// repeatWhileServing calls try until it succeeds, or until the replica stops leading.
func (x *Executor) repeatWhileServing(ctx context.Context, try func() error) error {
	for start := time.Now(); ; {
		err := try()
		if err == nil || x.replica.GetServingTerm() == 0 || clock.Sleep(ctx, router.GetBackoff(time.Since(start))) != nil {
			return err
		}
	}
}

// getResolve returns the request for the participant at index, or nil if t is nil.
func (t *committedTransaction) getResolve(index int) *pb.Resolve {
	if t == nil {
		return nil
	}
	return &pb.Resolve{Id: t.key.ID(), CommittedIntentIndex: t.participants[index].IntentIndex}
}

// resolveInBackground starts resolveDecision, unless committed is nil.
func (x *Executor) resolveInBackground(committed *committedTransaction) {
	if committed != nil {
		x.replica.Spawn(func(ctx context.Context) { x.resolveDecision(ctx, committed) })
	}
}

// resolveDecision tells every participant of an active transaction that it committed.
func (x *Executor) resolveDecision(ctx context.Context, committed *committedTransaction) {
	failures := make([]error, len(committed.participants))
	runInParallel(len(failures), func(index int) {
		request := &pb.TransactionRequest{Resolve: committed.getResolve(index)}
		failures[index] = x.repeatWhileServing(ctx, func() error {
			_, err := x.call(ctx, committed.participants[index].PartitionId, request)
			return err
		})
	})
	if errors.Join(failures...) != nil {
		x.endTransaction(committed.key)
		return
	}
	x.recordResolved(committed.key)
}

// recordResolved queues a decision for forgetDecisions.
func (x *Executor) recordResolved(key partition.TransactionKey) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.resolved = append(x.resolved, key.ID())
}

// forgetDecisions removes decisions from the state. If that fails, Recover finds and resolves them again.
func (x *Executor) forgetDecisions(ids []*pb.TransactionID) {
	_, _ = x.replica.Commit(&pb.PartitionCommand{Forget: ids})
	for _, id := range ids {
		x.endTransaction(partition.GetTransactionKey(id))
	}
}

// recoverIntent asks the coordinator for the outcome of a transaction, and resolves its intent.
func (x *Executor) recoverIntent(ctx context.Context, key partition.TransactionKey) {
	_ = x.repeatWhileServing(ctx, func() error {
		response, err := x.call(ctx, key.Coordinator, &pb.TransactionRequest{Query: key.ID()})
		if err != nil {
			return err
		}
		resolve := &pb.Resolve{Id: key.ID()}
		for _, participant := range response.Participants {
			if participant.PartitionId == x.partitionID {
				resolve.CommittedIntentIndex = participant.IntentIndex
			}
		}
		_, err = x.replica.Commit(&pb.PartitionCommand{Resolve: resolve})
		return err
	})
	x.mutex.Lock()
	defer x.mutex.Unlock()
	delete(x.recovery.querying, key)
}
