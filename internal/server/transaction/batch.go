package transaction

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

const (
	// maxRunningBatches bounds the transactions in flight for one queue. Mutations that arrive meanwhile share
	// the next one, so batches grow with the load and an idle partition delays nothing.
	maxRunningBatches = 3
	// A batch takes no further mutation once it has maxBatchLength of them or maxBatchBytes of their encodings.
	maxBatchLength = 512
	maxBatchBytes  = 128 << 10
	// maxQueuedMutations bounds the mutations in all queues of one driver.
	maxQueuedMutations = 16384
	// batchTimeout bounds the wait for the participant of a batch.
	batchTimeout = 700 * time.Millisecond
)

// Admission is the result of Submit.
type Admission uint8

const (
	// Queued means that the driver will complete or fail the proposal.
	Queued Admission = iota
	// Local means that the command involves no other partition and waits for no lease, and can be proposed as it is.
	Local
	// Individual means that the command needs Execute.
	Individual
)

// queueKey separates the queues, so that an unreachable participant delays only the mutations that need it.
type queueKey struct {
	participantID uint64
	placement     Placement
}

type queuedMutation struct {
	*transaction
	command  *pb.PartitionCommand
	proposal multiraft.Proposal
	size     int
	// missingKeys is what the plan needs from the participant. Unless it is empty, the plan is incomplete.
	missingKeys []*pb.LeaseKey
}

type batchQueue struct {
	waiting      []queuedMutation
	runningCount int
	// arrivalCount counts the mutations since the queue was last idle.
	arrivalCount int
}

type batchTable struct {
	mutex       sync.Mutex
	queues      map[queueKey]*batchQueue
	queuedCount int
}

// Submit plans a mutation without blocking. If it has one participant, it shares a transaction with the other
// mutations that wait for that participant. That covers all but most moves of directories, and renames that
// involve three partitions. command must stay valid until proposal is completed; its Command method is not used.
//
// With Local, release may be set. The caller calls it once the command has applied or failed.
func (d *Driver) Submit(ctx context.Context, command *pb.PartitionCommand, proposal multiraft.Proposal) (_ Admission, release func()) {
	if _, isAnswered := d.findAnswer(command); isAnswered || !isPlannable(command.Mutation) || d.isKeyInUse(command.Mutation) || command.Mutation.RepairsSurplusName {
		return Individual, nil
	}
	mutation := queuedMutation{transaction: d.newTransaction(command), command: command, proposal: proposal, size: command.Mutation.SizeVT()}
	mutation.firstAttemptTime = d.retries.getFirstAttemptTime(command.Session)
	if d.hasOlderContender(command.Mutation, mutation.transaction) {
		return Individual, nil
	}
	view := &recordingView{ctx: ctx, driver: d, isNonBlocking: true}
	var key queueKey
	switch err := d.plan(view, mutation.transaction, command); {
	case errors.Is(err, errRemoteRead):
		key.participantID, mutation.missingKeys = d.predictRemoteReads(command.Mutation, view.missingKey)
	case err != nil:
	case len(mutation.shares) == 1:
		key = queueKey{mutation.shares[0].partitionID, mutation.placement}
	case len(mutation.shares) == 0:
		if guard := (leaseGuard{replica: d.replica}); guard.tryRevoke(ctx, mutation.leaseKeys) {
			command.Revoked, command.ExceedSizeLimit = guard.revoked, mutation.placement.ExceedSizeLimit
			return Local, guard.release
		}
	}
	if key.participantID != 0 && d.enqueue(key, mutation) {
		return Queued, nil
	}
	return Individual, nil
}

// predictRemoteReads returns the partition and the keys that a plan is going to read, given the first. The
// partition is zero if the plan probably involves several.
func (d *Driver) predictRemoteReads(mutation *pb.Mutation, first *pb.LeaseKey) (participantID uint64, keys []*pb.LeaseKey) {
	participantID, _ = d.findRemoteOwner(first.Parent)
	if mutation.TargetParent != 0 && first.Parent == mutation.TargetInode && d.peers.FindOwner(mutation.TargetParent) == participantID {
		return participantID, []*pb.LeaseKey{first, {Parent: mutation.TargetParent, Name: mutation.TargetName}}
	}
	if mutation.Kind != pb.MutationKind_MUTATION_KIND_RENAME || first.Parent != mutation.NewParent {
		return participantID, []*pb.LeaseKey{first}
	}
	d.inspect(func(state *partition.Partition) {
		view := state.NewView()
		source := view.GetDentry(mutation.Inode, mutation.Name)
		if source.Type == inode.TypeDirectory || !state.Owns(source.Number) && d.peers.FindOwner(source.Number) != participantID {
			participantID = 0
		}
	})
	return participantID, []*pb.LeaseKey{first, {Parent: mutation.NewParent, Name: mutation.NewName}}
}

// enqueue reports whether the queues had capacity.
func (d *Driver) enqueue(key queueKey, mutation queuedMutation) bool {
	table := &d.batches
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.queuedCount == maxQueuedMutations {
		return false
	}
	queue := table.queues[key]
	if queue == nil {
		if table.queues == nil {
			table.queues = map[queueKey]*batchQueue{}
		}
		queue = &batchQueue{}
		table.queues[key] = queue
	}
	table.queuedCount++
	queue.waiting, queue.arrivalCount = append(queue.waiting, mutation), queue.arrivalCount+1
	// A nonempty queue always has a runner that will return to it. A small batch costs as many messages as a large
	// one, so a further runner starts only for half a batch, or for two mutations that overlap by chance. A batch with a
	// slow participant takes too long to wait for.
	_, isSlow := d.slowParticipants.Load(key.participantID)
	if queue.arrivalCount <= 2 || (isSlow || len(queue.waiting)%(maxBatchLength/2) == 0) && queue.runningCount < maxRunningBatches {
		queue.runningCount++
		d.spawn(func(ctx context.Context) { d.runBatches(ctx, key) })
	}
	return true
}

// takeBatch removes the oldest mutations of a queue. If there are none, the calling runner must end.
func (t *batchTable) takeBatch(key queueKey) []queuedMutation {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue := t.queues[key]
	length := 0
	for size := 0; length < min(len(queue.waiting), maxBatchLength) && size < maxBatchBytes; length++ {
		size += queue.waiting[length].size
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

// batchRunner executes the batches of one queue in turn.
type batchRunner struct {
	*Driver
	key queueKey
	// unresolved is the last transaction. Its resolve shares a request and a log entry with the next prepare.
	unresolved *committedTransaction
}

func (d *Driver) runBatches(ctx context.Context, key queueKey) {
	runner := batchRunner{Driver: d, key: key}
	var err error
	var startTime time.Time
	for batch := d.batches.takeBatch(key); len(batch) > 0; batch = d.batches.takeBatch(key) {
		switch {
		case err == nil || errors.Is(err, errConflict):
			startTime = time.Now()
			err = runner.executeBatch(ctx, batch)
		case errors.Is(err, ErrRetry) && time.Since(startTime) > 2*batchTimeout:
			// A further slowPrepareTimeout would outlast the client's wait, which then reports an unknown outcome.
			for _, member := range batch {
				member.proposal.Fail(err)
			}
		default:
			// The participant is closed or unreachable. Asking it once per batch would add up the timeouts.
			d.completeBatch(batch, getRetryDisposition(err))
		}
	}
	if runner.unresolved != nil {
		d.resolveDecision(ctx, runner.unresolved)
	}
}

// executeBatch commits the mutations that do not conflict with each other, all or none, and returns the rest to
// the replica.
func (r *batchRunner) executeBatch(ctx context.Context, batch []queuedMutation) error {
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	now := r.now().UnixNano()
	batch, err := r.completePlans(ctx, batch, now)
	var guard batchLeaseGuard
	defer guard.close()
	batch = r.keepMutations(batch, func(mutation *queuedMutation) bool { return guard.tryRevoke(ctx, r.replica, mutation.leaseKeys) })
	merger := newBatchMerger(r.key, len(batch), now)
	if batch = r.keepMutations(batch, merger.tryAdd); len(batch) == 0 {
		r.resolveInBackground(r.unresolved)
		r.unresolved = nil
		return err
	}
	merger.merged.unresolved = r.unresolved
	outcome, err := r.commit(ctx, merger.merged, guard.revoked)
	r.unresolved = merger.merged.unresolved
	switch {
	case outcome.IsCommitted:
		r.completeBatch(batch, partition.Done)
	case err == nil || ctx.Err() == nil && (errors.Is(err, errConflict) || errors.Is(err, errRefused) || errors.Is(err, errStaleRoute)):
		r.completeBatch(batch, getRetryDisposition(err))
	default:
		for _, member := range batch {
			member.proposal.Fail(err)
		}
	}
	return err
}

// keepMutations returns the mutations that isKept accepts, and leaves the others to Execute.
func (d *Driver) keepMutations(batch []queuedMutation, isKept func(*queuedMutation) bool) []queuedMutation {
	kept, rejected := batch[:0], []queuedMutation(nil)
	for index := range batch {
		if isKept(&batch[index]) {
			kept = append(kept, batch[index])
		} else {
			rejected = append(rejected, batch[index])
		}
	}
	if len(rejected) > 0 {
		d.completeBatch(rejected, partition.Locked)
	}
	return kept
}

// completePlans reads the missing keys of a batch with one request, and plans their mutations again with the time
// of the transaction. It returns the mutations that still belong to the queue, also if the request failed.
func (r *batchRunner) completePlans(ctx context.Context, batch []queuedMutation, now int64) ([]queuedMutation, error) {
	var keys []*pb.LeaseKey
	for index := range batch {
		keys = append(keys, batch[index].missingKeys...)
	}
	if len(keys) == 0 {
		return batch, nil
	}
	response, err := r.call(ctx, r.key.participantID, &pb.TransactionRequest{Fetches: keys})
	fetched := response.GetFetched()
	isComplete := err == nil && len(fetched) == len(keys)
	return r.keepMutations(batch, func(mutation *queuedMutation) bool {
		count := len(mutation.missingKeys)
		if count == 0 || !isComplete {
			return count == 0
		}
		view := &recordingView{ctx: ctx, driver: r.Driver, isNonBlocking: true, fetchedKeys: mutation.missingKeys, fetched: fetched[:count]}
		fetched, mutation.time = fetched[count:], now
		return r.plan(view, mutation.transaction, mutation.command) == nil &&
			len(mutation.shares) == 1 && mutation.shares[0].partitionID == r.key.participantID
	}), err
}

// getRetryDisposition chooses between Submit and Execute for the mutations of a batch that did not commit.
func getRetryDisposition(err error) partition.Disposition {
	if errors.Is(err, errRefused) {
		return partition.NeedsTransaction
	}
	return partition.Locked
}

func (d *Driver) completeBatch(batch []queuedMutation, disposition partition.Disposition) {
	proposals, outcomes := make([]multiraft.Proposal, len(batch)), make([]partition.Outcome, len(batch))
	for index, mutation := range batch {
		proposals[index], outcomes[index].Disposition = mutation.proposal, disposition
		if disposition == partition.Done {
			outcomes[index].Result = mutation.planner.Result
		}
	}
	d.replica.CompleteProposals(proposals, outcomes)
}
