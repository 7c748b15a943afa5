package transaction

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	minConflictBackoff = 500 * time.Microsecond
	maxConflictBackoff = 50 * time.Millisecond
	// maxImmediateRetries is how often a mutation that met an intent is repeated without a backoff. The intent is
	// most often that of the same client's previous mutation, whose resolve is already under way.
	maxImmediateRetries = 4
	// abortTimeout bounds the wait for an abort. An intent that it misses is left to recovery.
	abortTimeout = 250 * time.Millisecond
)

var (
	errNotServing = fmt.Errorf("%w: the replica does not serve as the leader", ErrRetry)
	// errNoDentrySpace matches errConflict, so that the members of a batch are repeated one by one.
	errNoDentrySpace = fmt.Errorf("%w: a participant at the memory limit takes no further dentry", errConflict)
	// errRefused means that the chosen partition did not take the new inode, and another may.
	errRefused = fmt.Errorf("%w: the partition chosen for the new inode did not take it", ErrRetry)
)

// Execute runs the mutation of a command until it has an outcome for the client, or until ctx ends. The
// error matches ErrRetry or is that of a proposal.
func (d *Driver) Execute(ctx context.Context, command *pb.PartitionCommand) (partition.Outcome, error) {
	recordedTime := d.retries.getFirstAttemptTime(command.Session)
	firstAttemptTime := cmp.Or(recordedTime, d.now().UnixNano())
	outcome, err := d.runAttempts(ctx, command, firstAttemptTime)
	// The queue of a key is fair by itself.
	if errors.Is(err, ErrRetry) && isPlannable(command.Mutation) && (recordedTime != 0 || !errors.Is(err, errKeyContended)) {
		d.retries.putRecord(command.Session, d.listContendedKeys(command.Mutation), firstAttemptTime)
	} else if recordedTime != 0 {
		d.retries.removeRecord(command.Session)
	}
	return outcome, err
}

func (d *Driver) runAttempts(ctx context.Context, command *pb.PartitionCommand, firstAttemptTime int64) (partition.Outcome, error) {
	if outcome, isAnswered := d.findAnswer(command); isAnswered {
		return outcome, nil
	}
	key := d.findConflictKey(command.Mutation)
	if key.inode != 0 && d.needsUnreachablePartition(command.Mutation) {
		key = conflictKey{} // It would hold the key for maxKeyHold without a commit.
	}
	releaseKey, err := d.keyQueues.acquireKey(ctx, key)
	if err != nil {
		return partition.Outcome{}, err
	}
	defer releaseKey()
	guard := &leaseGuard{replica: d.replica}
	defer guard.close()
	for backoff, lockCount, hasRefreshedRoute := minConflictBackoff, 0, false; ; {
		appliedIndex := d.replica.GetAppliedIndex()
		outcome, err := d.attempt(ctx, command, guard, firstAttemptTime)
		if errors.Is(err, errLongPlan) {
			extended, cancel := extendDeadline(ctx, longPlanTimeout)
			outcome, err = d.attempt(extended, command, guard, firstAttemptTime)
			cancel()
		}
		if err == nil {
			switch outcome.Disposition {
			case partition.NeedsRevocation:
				if err = guard.revoke(ctx, outcome.LeaseKeys); err == nil && ctx.Err() == nil {
					continue
				}
				return outcome, cmp.Or(err, errConflict)
			case partition.Locked:
				err = errLocked
			case partition.Outdated, partition.NeedsTransaction:
				err = errConflict
			default:
				return outcome, nil
			}
		}
		switch {
		case ctx.Err() != nil:
			return outcome, err
		case errors.Is(err, errRefused):
			continue
		case errors.Is(err, errLocked):
			if lockCount++; lockCount <= maxImmediateRetries {
				_ = d.replica.WaitForUnlock(ctx, command.Mutation.Inode, appliedIndex)
				continue
			}
			_ = d.replica.WaitForUnlock(ctx, command.Mutation.Inode, d.replica.GetAppliedIndex())
		case errors.Is(err, errStaleRoute) && !hasRefreshedRoute:
			hasRefreshedRoute = true
			d.peers.RefreshRoute(ctx)
		case !errors.Is(err, errConflict):
			return outcome, err
		}
		d.replica.ReportConflict(command.Mutation)
		if clock.Sleep(ctx, rand.N(backoff)) != nil {
			return outcome, err
		}
		backoff = min(2*backoff, maxConflictBackoff)
	}
}

// transaction is one attempt at a mutation, or at a batch of them.
type transaction struct {
	session *pb.Session
	planner namespace.Planner
	// members are the transactions whose sessions and results this one commits: itself, or those of a batch.
	members []*transaction
	// isBatch keeps the participant from waiting for leases, which would delay the other mutations of the queue.
	isBatch  bool
	isRepair bool
	time     int64
	// firstAttemptTime is when the mutation first reached this coordinator, or zero for time.
	firstAttemptTime int64
	localSteps       []*pb.Step
	// leaseKeys is the leasable data that localSteps change.
	leaseKeys []*pb.LeaseKey
	// shares are the steps of the other participants.
	shares    []*share
	placement Placement
	// unresolved is a committed transaction that its participants may not know about. Before commit it may hold an
	// earlier one with the same single participant, whose resolve then shares the request of the prepare.
	unresolved *committedTransaction
}

// committedTransaction is a decision that has applied.
type committedTransaction struct {
	key          partition.TransactionKey
	participants []*pb.Participant
}

// share is the part of a transaction in one other partition.
type share struct {
	partitionID uint64
	steps       []*pb.Step
	prepare     *pb.Prepare
	response    *pb.Response
	err         error
}

func (t *transaction) addRemoteStep(partitionID uint64, step *pb.Step) {
	index := slices.IndexFunc(t.shares, func(candidate *share) bool { return candidate.partitionID == partitionID })
	if index < 0 {
		index, t.shares = len(t.shares), append(t.shares, &share{partitionID: partitionID})
	}
	t.shares[index].steps = append(t.shares[index].steps, step)
}

func (d *Driver) newTransaction(command *pb.PartitionCommand) *transaction {
	return &transaction{session: command.Session, isRepair: command.Mutation.GetRepairsSurplusName(), time: d.now().UnixNano()}
}

// findAnswer returns the refusal or the stored result for a command, unless it has yet to be executed.
func (d *Driver) findAnswer(command *pb.PartitionCommand) (outcome partition.Outcome, isAnswered bool) {
	d.inspect(func(state *partition.Partition) {
		// Only the owner of the parent may coordinate: it holds the client's result, and its plan allocates.
		// It owns the number permanently, so the decision need not check again.
		if outcome.Disposition = state.CheckOwnership(command.Mutation.Inode); outcome.Disposition != partition.Done {
			isAnswered = true
			return
		}
		if d.replica.GetServingTerm() == 0 {
			outcome.Disposition, isAnswered = partition.NotServing, true
			return
		}
		outcome, isAnswered = state.CheckSession(command.Session)
	})
	return outcome, isAnswered
}

func isPlannable(mutation *pb.Mutation) bool {
	return namespace.ChangesEntries(mutation.Kind) && namespace.ValidateMutation(mutation) == 0
}

func (d *Driver) attempt(ctx context.Context, command *pb.PartitionCommand, guard *leaseGuard, firstAttemptTime int64) (partition.Outcome, error) {
	if outcome, isAnswered := d.findAnswer(command); isAnswered {
		return outcome, nil
	}
	txn := d.newTransaction(command)
	if isPlannable(command.Mutation) {
		view := &recordingView{ctx: ctx, driver: d}
		if err := d.plan(view, txn, command); err != nil {
			if errors.Is(ctx.Err(), context.DeadlineExceeded) && len(view.laterInodes) >= minLongPlanReads {
				err = errLongPlan
			}
			return partition.Outcome{}, err
		}
		// Leases are revoked before any intent is taken, so that no lock is held during the wait.
		if err := guard.revoke(ctx, txn.leaseKeys); err != nil {
			return partition.Outcome{}, err
		}
	}
	if len(txn.shares) == 0 {
		command.Revoked, command.ExceedSizeLimit = guard.revoked, txn.placement.ExceedSizeLimit
		return d.replica.Commit(command)
	}
	txn.members, txn.firstAttemptTime = []*transaction{txn}, firstAttemptTime
	if d.hasOlderContender(command.Mutation, txn) && clock.Sleep(ctx, min(time.Duration(d.lastDuration.Load()), maxPriorityDelay)) != nil {
		return partition.Outcome{}, errConflict
	}
	outcome, err := d.commit(ctx, txn, guard.revoked)
	d.resolveInBackground(txn.unresolved)
	if outcome.Disposition == partition.NotOpen || errors.Is(err, errNoDentrySpace) {
		// An earlier attempt may still apply, so only a stored result is final.
		return d.replica.Commit(&pb.PartitionCommand{Mutation: command.Mutation, Session: command.Session, LacksDentrySpace: true})
	}
	return outcome, err
}

// plan runs the POSIX rules and divides the checks and effects among the partitions.
func (d *Driver) plan(view *recordingView, txn *transaction, command *pb.PartitionCommand) error {
	txn.planner.PlanEntryChange(view, partition.NewOperation(command, txn.time))
	if view.err != nil {
		return view.err
	}
	var remoteSteps []*pb.Step
	request := PlacementRequest{PartitionID: d.partitionID, Parent: command.Mutation.Inode}
	d.inspect(func(state *partition.Partition) {
		request.State, request.HasNumbers = state.GetState(), state.HasNumbers()
		steps := slices.Concat(view.checks, txn.planner.Steps)
		txn.localSteps = steps[:0]
		for _, step := range steps {
			if state.Owns(step.Inode) {
				txn.localSteps = append(txn.localSteps, step)
			} else if step.Kind != pb.StepKind_STEP_KIND_CREATE_INODE {
				remoteSteps = append(remoteSteps, step)
			}
		}
		txn.leaseKeys = state.GetLeaseKeys(txn.localSteps)
	})
	for _, step := range remoteSteps {
		owner, err := d.findRemoteOwner(step.Inode)
		if err != nil {
			return err
		}
		txn.addRemoteStep(owner, step)
	}
	creation := namespace.FindCreation(txn.planner.Steps)
	if creation == nil {
		return nil
	}
	parent, _ := view.GetInode(request.Parent)
	request.IsDirectory, request.SiblingCount = inode.TypeOf(command.Mutation.Mode) == inode.TypeDirectory, int(parent.LinkCount)-2
	var err error
	if txn.placement, err = d.peers.ChoosePartition(view.ctx, request); err == nil && txn.placement.PartitionID != d.partitionID {
		txn.addRemoteStep(txn.placement.PartitionID, creation)
	}
	return err
}

// commit runs the two phases. The caller must resolve txn.unresolved.
func (d *Driver) commit(ctx context.Context, txn *transaction, revoked *pb.Revoked) (outcome partition.Outcome, err error) {
	term := d.replica.GetServingTerm()
	if term == 0 {
		return outcome, errNotServing
	}
	key, startTime := d.beginTransaction(term), time.Now()
	participants, err := d.prepare(ctx, txn, key)
	if err == nil {
		first := txn.members[0]
		decision := &pb.Decision{Id: key.ID(), Steps: txn.localSteps, Participants: participants, Result: first.planner.Result.Encode(), Time: txn.time}
		for _, member := range txn.members[1:] {
			decision.BatchedResults = append(decision.BatchedResults, &pb.BatchedResult{Session: member.session, Result: member.planner.Result.Encode()})
		}
		outcome, err = d.commitDecision(ctx, &pb.PartitionCommand{Session: first.session, Revoked: revoked, Decision: decision}, txn.shares[0].prepare)
		d.lastDuration.Store(int64(time.Since(startTime)))
		if err != nil {
			// The decision may still apply, so only a leader that has applied past it may abort.
			d.endTransaction(key)
			return outcome, err
		}
		if outcome.IsCommitted {
			txn.unresolved = &committedTransaction{key, participants}
			return outcome, nil
		}
	}
	d.endTransaction(key)
	runInParallel(len(participants), func(index int) { d.abortIntent(context.WithoutCancel(ctx), participants[index].PartitionId, key) })
	return outcome, err
}

// abortIntent discards the intent of a transaction that cannot commit. It bypasses call, since a participant that exceeds
// abortTimeout may be only slow.
func (d *Driver) abortIntent(ctx context.Context, partitionID uint64, key partition.TransactionKey) {
	ctx, cancel := context.WithTimeout(ctx, abortTimeout)
	defer cancel()
	_, _ = d.peers.Call(ctx, partitionID, &pb.TransactionRequest{Resolve: &pb.Resolve{Id: key.ID()}})
}

// prepare asks each participant for an intent, and returns those that were granted.
func (d *Driver) prepare(ctx context.Context, txn *transaction, key partition.TransactionKey) (participants []*pb.Participant, err error) {
	runInParallel(len(txn.shares), func(index int) {
		remote, call := txn.shares[index], d.callPrepare
		if remote.partitionID == txn.placement.PartitionID {
			call = d.call // Another partition can take the new inode.
		}
		prepare := &pb.Prepare{Id: key.ID(), Steps: remote.steps, ExceedSizeLimit: txn.placement.ExceedSizeLimit, Time: txn.time}
		remote.prepare, prepare.FirstAttemptTime = prepare, txn.getFirstAttemptTime()
		if slices.ContainsFunc(remote.steps, func(step *pb.Step) bool { return step.Kind == pb.StepKind_STEP_KIND_SET_DENTRY }) {
			d.inspect(func(state *partition.Partition) { prepare.FreedDentryBytes = state.GetFreedDentryBytes(txn.localSteps) })
		}
		remote.response, remote.err = call(ctx, remote.partitionID, &pb.TransactionRequest{
			Prepare: prepare, EarlierResolve: txn.unresolved.getResolve(0), IsBatch: txn.isBatch, IsRepair: txn.isRepair,
		})
	})
	if earlier := txn.unresolved; earlier != nil && txn.shares[0].response.GetResolvedCount() == 1 {
		d.recordResolved(earlier.key)
	} else {
		d.resolveInBackground(earlier)
	}
	txn.unresolved = nil
	for _, remote := range txn.shares {
		allocates := remote.partitionID == txn.placement.PartitionID
		if remote.err != nil && remote.response == nil {
			// A slow participant still commits the intent, which would lock the next attempt until its recovery.
			d.spawn(func(ctx context.Context) { d.abortIntent(ctx, remote.partitionID, key) })
		}
		switch {
		case remote.err == nil:
			participants = append(participants, &pb.Participant{PartitionId: remote.partitionID, IntentIndex: remote.response.IntentIndex})
			if allocates {
				for index, member := range txn.members {
					member.planner.SetNewInode(remote.response.Inode + uint64(index))
				}
			}
		case allocates && (len(txn.members) == 1 || !errors.Is(remote.err, errConflict)):
			d.peers.ReportRefusal(txn.placement, remote.response.GetStatus() != pb.Status_STATUS_NOT_OPEN)
			err = errRefused
		case remote.response.GetStatus() == pb.Status_STATUS_NOT_OPEN:
			err = errNoDentrySpace
		default:
			err = remote.err
		}
	}
	return participants, err
}
