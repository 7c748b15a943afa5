package transaction

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// The mutations that wait for the same single participant share one request for their reads, and one transaction. That covers
// all but most moves of directories, and renames that involve three partitions. One that meets any obstacle continues alone.

const (
	// maxRunningBatches bounds the transactions in flight for one queue. Mutations that arrive meanwhile share
	// the next one, so batches grow with the load and an idle partition delays nothing.
	maxRunningBatches = 3
	// A batch takes no further mutation once it has maxBatchLength of them or maxBatchBytes of their encodings.
	maxBatchLength = 512
	maxBatchBytes  = 128 << 10
	// maxQueuedMutations bounds the mutations in all queues of one executor.
	maxQueuedMutations = 16384
)

// batchKey separates the queues, so that an unreachable participant delays only the mutations that need it.
type batchKey struct {
	participantID uint64
	placement     Placement
}

type batchQueue struct {
	waiting      []*plan
	runningCount int
	// arrivalCount counts the mutations since the queue was last idle.
	arrivalCount int
}

type batchTable struct {
	mutex       sync.Mutex
	queues      map[batchKey]*batchQueue
	queuedCount int
}

// getBatchKey returns the zero key unless the plan has, or so far has needed, exactly one participant.
func (x *Executor) getBatchKey(p *plan) (key batchKey) {
	if len(p.missingKeys) > 0 {
		key.participantID, _ = x.findRemoteOwner(p.missingKeys[0].Parent)
	} else if len(p.shares) == 1 {
		key = batchKey{p.shares[0].partitionID, p.placement}
	}
	return key
}

// joinBatch queues a plan, unless it fits no batch or the queues are full.
func (x *Executor) joinBatch(p *plan) bool {
	table, key := &x.batches, x.getBatchKey(p)
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if key.participantID == 0 || table.queuedCount == maxQueuedMutations {
		return false
	}
	queue := table.queues[key]
	if queue == nil {
		if table.queues == nil {
			table.queues = map[batchKey]*batchQueue{}
		}
		queue = &batchQueue{}
		table.queues[key] = queue
	}
	table.queuedCount++
	queue.waiting, queue.arrivalCount = append(queue.waiting, p), queue.arrivalCount+1
	// A nonempty queue always has a runner that will return to it. A small batch costs as many messages as a large
	// one, so a further runner starts only for half a batch, or for two mutations that overlap by chance. A batch on
	// slow disks takes too long to wait for.
	isSlow := x.estimateDuration() >= 2*minWaitTimeout
	if queue.arrivalCount <= 2 || (isSlow || len(queue.waiting)%(maxBatchLength/2) == 0) && queue.runningCount < maxRunningBatches {
		queue.runningCount++
		x.replica.Spawn(func(ctx context.Context) { x.runBatches(ctx, key) })
	}
	return true
}

// takeBatch removes the oldest mutations of a queue. If there are none, the calling runner must end.
func (t *batchTable) takeBatch(key batchKey) []*plan {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue := t.queues[key]
	length := 0
	for size := 0; length < min(len(queue.waiting), maxBatchLength) && size < maxBatchBytes; length++ {
		size += queue.waiting[length].Command.Mutation.SizeVT()
	}
	batch := queue.waiting[:length:length]
	queue.waiting, t.queuedCount = queue.waiting[length:], t.queuedCount-length
	if length == 0 {
		if queue.runningCount--; queue.runningCount == 0 {
			delete(t.queues, key)
		}
	}
	return batch
}

// runBatches executes the batches of one queue in turn. The resolve of each shares a request and a log entry with the next prepare.
// A decision has no timeout, so another runner takes over the queue during a slow one. A leader that cannot commit then refuses those mutations.
func (x *Executor) runBatches(ctx context.Context, key batchKey) {
	var err error
	var startTime time.Time
	var unresolved *committedTransaction
	replaceRunner := func() { x.replica.Spawn(func(ctx context.Context) { x.runBatches(ctx, key) }) }
	for batch := x.batches.takeBatch(key); len(batch) > 0; batch = x.batches.takeBatch(key) {
		switch {
		case err == nil || errors.Is(err, errConflict):
			txn := x.newTransaction()
			startTime, txn.isBatch, txn.replaceRunner, txn.unresolved = time.Now(), true, replaceRunner, unresolved
			err = txn.executeBatch(ctx, key, batch)
			if unresolved = txn.unresolved; txn.isRunnerReplaced {
				x.resolveInBackground(unresolved)
				return
			}
		case errors.Is(err, ErrRetry) && !errors.Is(err, errRefused) && time.Since(startTime) > minWaitTimeout:
			// A further timeout could outlast the client's wait, which then reports an unknown outcome.
			x.failJobs(err, batch...)
		default:
			// The participant is closed or unreachable. Asking it once per batch would add up the timeouts.
			x.repeatBatch(batch, err)
		}
	}
	if unresolved != nil {
		x.resolveDecision(ctx, unresolved)
	}
}

// executeBatch commits the mutations that need no wait and do not conflict with each other.
func (t *transaction) executeBatch(ctx context.Context, key batchKey, batch []*plan) error {
	err := t.fetchMissingKeys(ctx, key.participantID, batch)
	isSilent := err != nil && t.hasSilentParticipant(func(partitionID uint64) bool { return partitionID == key.participantID })
	for _, p := range batch {
		var cause error
		if len(p.missingKeys) > 0 && isSilent {
			t.failJobs(err, p)
			continue
		}
		if len(p.missingKeys) > 0 {
			p.time = t.time // The result of a link has the change time that its intent sets.
			cause = t.buildPlan(getCanceledContext(), p)
		}
		if cause == nil && t.getBatchKey(p) == key {
			if cause = t.addMember(getCanceledContext(), p); cause == nil {
				continue
			}
		}
		t.runAlone(p, cause)
	}
	if len(t.members) == 0 {
		t.resolveInBackground(t.unresolved)
		t.unresolved = nil
		return err
	}
	outcome, err := t.commit(ctx)
	switch {
	case outcome.IsCommitted:
		t.completeJobs(t.members, func(member *plan) partition.Outcome { return partition.Outcome{Result: member.planner.Result} })
	case err == nil:
		t.repeatBatch(t.members, getAttemptError(&outcome))
	case errors.Is(err, errConflict) || errors.Is(err, errRefused) || errors.Is(err, errStaleRoute):
		t.repeatBatch(t.members, err)
	default:
		t.failJobs(err, t.members...)
	}
	return err
}

// fetchMissingKeys makes the remote reads of all plans with one request.
func (x *Executor) fetchMissingKeys(ctx context.Context, participantID uint64, batch []*plan) error {
	var keys []*pb.LeaseKey
	for _, p := range batch {
		keys = append(keys, p.missingKeys...)
	}
	if len(keys) == 0 {
		return nil
	}
	response, err := x.call(ctx, participantID, &pb.TransactionRequest{Fetches: keys})
	if fetched := response.GetFetched(); err == nil && len(fetched) == len(keys) {
		for _, p := range batch {
			p.prefetched, fetched = prefetchedReads{p.missingKeys, fetched}, fetched[len(p.missingKeys):]
			x.predictor.observeReads(p.Command.Mutation, p.prefetched)
		}
	}
	return err
}

// repeatBatch continues the mutations of a batch that has not committed: in the batch of another partition if this one did not
// take their inodes, in another batch after a prediction, and otherwise alone.
func (x *Executor) repeatBatch(batch []*plan, cause error) {
	isMispredicted := errors.Is(cause, errConflict) && slices.ContainsFunc(batch, func(p *plan) bool { return p.isPredicted })
	if isMispredicted {
		x.predictor.observeFailure()
	}
	for _, p := range batch {
		if isMispredicted || errors.Is(cause, errRefused) {
			x.Submit(p.Mutation)
		} else {
			x.runAlone(p, cause)
		}
	}
}
