package transaction

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/partition"
	pb "github.com/mulberry-render-works/rangefs/proto"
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
	// Local means that the command involves no other partition and no lease, and can be proposed as it is.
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
	proposal multiraft.Proposal
	size     int
}

type batchQueue struct {
	waiting      []queuedMutation
	runningCount int
}

type batchTable struct {
	mutex       sync.Mutex
	queues      map[queueKey]*batchQueue
	queuedCount int
}

// Submit plans a mutation without blocking. If the plan reads only this partition, changes no leased data and
// has one participant, it shares a transaction with the other mutations that wait for that participant. That
// covers mkdir, an overflow create, and an unlink or a rename of a file whose inode is in another partition.
// command must stay valid until proposal is completed; its Command method is not used.
func (d *Driver) Submit(ctx context.Context, command *pb.PartitionCommand, proposal multiraft.Proposal) Admission {
	if _, isAnswered := d.findAnswer(command); isAnswered || !isPlannable(command.Mutation) {
		return Individual
	}
	txn := d.newTransaction(command)
	if err := d.plan(&recordingView{ctx: ctx, driver: d, isLocalOnly: true}, txn, command); err != nil || len(txn.leaseKeys) > 0 {
		return Individual
	}
	switch {
	case len(txn.shares) == 0:
		command.ExceedSizeLimit = txn.placement.ExceedSizeLimit
		return Local
	case len(txn.shares) == 1 && d.enqueue(queuedMutation{txn, proposal, command.Mutation.SizeVT()}):
		return Queued
	default:
		return Individual
	}
}

// enqueue reports whether the queues had room.
func (d *Driver) enqueue(mutation queuedMutation) bool {
	key, table := queueKey{mutation.shares[0].partitionID, mutation.placement}, &d.batches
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
	// A nonempty queue always has a runner that will return to it.
	if queue.waiting = append(queue.waiting, mutation); len(queue.waiting)%maxBatchLength == 1 && queue.runningCount < maxRunningBatches {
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

func (d *Driver) runBatches(ctx context.Context, key queueKey) {
	var err error
	for batch := d.batches.takeBatch(key); len(batch) > 0; batch = d.batches.takeBatch(key) {
		if err == nil || errors.Is(err, errConflict) {
			err = d.executeBatch(ctx, key, batch)
		} else {
			// The participant is closed or unreachable. Asking it once per batch would add up the timeouts.
			d.completeBatch(batch, getRetryDisposition(err))
		}
	}
}

// executeBatch commits the mutations that do not conflict with each other, all or none, and returns the rest to
// the replica.
func (d *Driver) executeBatch(ctx context.Context, key queueKey, batch []queuedMutation) error {
	merged, members, conflicting := mergeMutations(key, batch)
	merged.time = d.now().UnixNano()
	d.completeBatch(conflicting, partition.Locked)
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	switch outcome, err := d.commit(ctx, merged, nil); {
	case outcome.IsCommitted:
		d.completeBatch(members, partition.Done)
		return nil
	case err == nil || ctx.Err() == nil && (errors.Is(err, errConflict) || errors.Is(err, errRefused) || errors.Is(err, errStaleRoute)):
		d.completeBatch(members, getRetryDisposition(err))
		return err
	default:
		for _, member := range members {
			member.proposal.Fail(err)
		}
		return err
	}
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

// mergeMutations builds one transaction from the mutations whose steps could hold their locks at the same
// time. No effect of one then changes what another has checked, so they may apply in any order.
func mergeMutations(key queueKey, batch []queuedMutation) (merged *transaction, members, conflicting []queuedMutation) {
	remote := &share{partitionID: key.participantID}
	merged = &transaction{shares: []*share{remote}, placement: key.placement}
	var locks partition.LockSet
	directorySteps := map[directoryStepKey]*pb.Step{}
	members = batch[:0]
	for _, mutation := range batch {
		if len(batch) > 1 && !locks.TryAcquire(mutation.localSteps, mutation.shares[0].steps) {
			conflicting = append(conflicting, mutation)
			continue
		}
		members, merged.members = append(members, mutation), append(merged.members, mutation.transaction)
		remote.steps = append(remote.steps, mutation.shares[0].steps...)
		merged.localSteps = append(merged.localSteps, slices.DeleteFunc(mutation.localSteps, func(step *pb.Step) bool {
			return absorbStep(directorySteps, step)
		})...)
	}
	return merged, members, conflicting
}

type directoryStepKey struct {
	kind  pb.StepKind
	inode uint64
}

// absorbStep reports whether an earlier step now covers step. The mutations of one directory all check it and
// touch it, and a transaction needs to do that once.
func absorbStep(earlierSteps map[directoryStepKey]*pb.Step, step *pb.Step) bool {
	if step.Kind != pb.StepKind_STEP_KIND_CHECK_INODE && step.Kind != pb.StepKind_STEP_KIND_TOUCH_DIRECTORY {
		return false
	}
	key := directoryStepKey{step.Kind, step.Inode}
	earlier := earlierSteps[key]
	if earlier == nil || !bytes.Equal(earlier.Attributes, step.Attributes) {
		earlierSteps[key] = step
		return false
	}
	earlier.LinkDelta += step.LinkDelta
	return true
}
