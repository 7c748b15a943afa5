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
func (d *Driver) Recover() {
	var tasks []func(context.Context)
	d.inspect(func(state *partition.Partition) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		for key, intent := range state.Intents() {
			if intent.Index <= d.recovery.previousIndex && len(tasks) < maxRecoveriesPerInterval && addKey(&d.recovery.querying, key) {
				tasks = append(tasks, func(ctx context.Context) { d.recoverIntent(ctx, key) })
			}
		}
		for key, participants := range state.Decisions() {
			if len(tasks) < maxRecoveriesPerInterval && addKey(&d.active, key) {
				tasks = append(tasks, func(ctx context.Context) { d.resolveDecision(ctx, &committedTransaction{key, participants}) })
			}
		}
		d.recovery.previousIndex = state.AppliedIndex()
		if d.recovery.intervalCount++; d.recovery.intervalCount%forgetPeriod == 0 && len(d.resolved) > 0 {
			ids := d.resolved
			d.resolved = nil
			tasks = append(tasks, func(context.Context) { d.forgetDecisions(ids) })
		}
	})
	for _, task := range tasks {
		d.spawn(task)
	}
}

// repeatWhileServing calls try until it succeeds, or until the replica stops leading.
func (d *Driver) repeatWhileServing(ctx context.Context, try func() error) error {
	for start := time.Now(); ; {
		err := try()
		if err == nil || d.replica.GetServingTerm() == 0 || clock.Sleep(ctx, router.GetBackoff(time.Since(start))) != nil {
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
func (d *Driver) resolveInBackground(committed *committedTransaction) {
	if committed != nil {
		d.spawn(func(ctx context.Context) { d.resolveDecision(ctx, committed) })
	}
}

// resolveDecision tells every participant of an active transaction that it committed.
func (d *Driver) resolveDecision(ctx context.Context, committed *committedTransaction) {
	failures := make([]error, len(committed.participants))
	runInParallel(len(failures), func(index int) {
		request := &pb.TransactionRequest{Resolve: committed.getResolve(index)}
		failures[index] = d.repeatWhileServing(ctx, func() error {
			_, err := d.call(ctx, committed.participants[index].PartitionId, request)
			return err
		})
	})
	if errors.Join(failures...) != nil {
		d.endTransaction(committed.key)
		return
	}
	d.recordResolved(committed.key)
}

// recordResolved queues a decision for forgetDecisions.
func (d *Driver) recordResolved(key partition.TransactionKey) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.resolved = append(d.resolved, key.ID())
}

// forgetDecisions removes decisions from the state. If that fails, Recover finds and resolves them again.
func (d *Driver) forgetDecisions(ids []*pb.TransactionID) {
	_, _ = d.replica.Commit(&pb.PartitionCommand{Forget: ids})
	for _, id := range ids {
		d.endTransaction(partition.GetTransactionKey(id))
	}
}

// recoverIntent asks the coordinator for the outcome of a transaction, and resolves its intent.
func (d *Driver) recoverIntent(ctx context.Context, key partition.TransactionKey) {
	_ = d.repeatWhileServing(ctx, func() error {
		response, err := d.call(ctx, key.Coordinator, &pb.TransactionRequest{Query: key.ID()})
		if err != nil {
			return err
		}
		resolve := &pb.Resolve{Id: key.ID()}
		for _, participant := range response.Participants {
			if participant.PartitionId == d.partitionID {
				resolve.CommittedIntentIndex = participant.IntentIndex
			}
		}
		_, err = d.replica.Commit(&pb.PartitionCommand{Resolve: resolve})
		return err
	})
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.recovery.querying, key)
}
