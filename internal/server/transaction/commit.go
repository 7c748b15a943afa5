package transaction

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

const (
	// abortTimeout bounds the wait for an abort. An intent that it misses is left to recovery.
	abortTimeout = 250 * time.Millisecond
	// decisionWaitFactor bounds the wait of a locked decision, in durations of both phases of its transaction.
	decisionWaitFactor = 3
	// electionDurationFactor bounds the wait for the leader of a participant, in the same unit.
	electionDurationFactor = 3
)

// transaction is one attempt at one or more mutations, which commit all or none.
type transaction struct {
	*Executor
	term uint64
	time int64
	// isBatch keeps the participant from waiting for a revocation, which would delay the other mutations of the queue.
	isBatch bool
	// replaceRunner is called if the decision of a batch outlasts getWaitTimeout. isRunnerReplaced is then set.
	replaceRunner    func()
	isRunnerReplaced bool

	members    []*plan
	localSteps []*pb.Step
	shares     []*share
	revocation revocation
	// locks and directorySteps describe the steps of the members, once there is a second.
	locks          partition.LockSet
	hasLocks       bool
	directorySteps map[directoryStepKey]*pb.Step
	// unresolved is a committed transaction that its participants may not know about. Before commit it may hold an
	// earlier one with the same single participant, whose resolve then shares the request of the prepare.
	unresolved *committedTransaction
}

type directoryStepKey struct {
	kind  pb.StepKind
	inode uint64
}

// committedTransaction is a decision that has applied.
type committedTransaction struct {
	key          partition.TransactionKey
	participants []*pb.Participant
}

func (x *Executor) newTransaction() *transaction {
	return &transaction{Executor: x, term: x.replica.GetServingTerm(), time: x.now().UnixNano()}
}

// addMember revokes what a mutation changes, and adds its steps. Further members must have the single participant of the first,
// and are taken if they could hold their locks at the same time. No effect of one then changes what another has checked, so
// they may apply in any order.
func (t *transaction) addMember(ctx context.Context, p *plan) error {
	if !isCheckedInTerm(&p.Command, t.term) {
		return multiraft.ErrNotLeader
	}
	if err := t.revocation.revoke(ctx, t.replica, p.changedKeys); err != nil {
		return err
	}
	if len(t.members) == 0 {
		t.members, t.localSteps, t.shares = append(t.members, p), p.localSteps, p.shares
		return nil
	}
	if !t.hasLocks {
		t.hasLocks = t.locks.TryAcquire(t.localSteps, t.shares[0].steps)
	}
	// Two attempts at one mutation conflict through their locks only if it has effects.
	isRepeated := len(p.planner.Steps) == 0 && slices.ContainsFunc(t.members, func(member *plan) bool {
		return getMutationID(member.Command.Session) == getMutationID(p.Command.Session)
	})
	if isRepeated || !t.locks.TryAcquire(p.localSteps, p.shares[0].steps) {
		return errConflict
	}
	t.appendMember(p)
	return nil
}

// appendMember adds the steps of a further member, whose participants are among those of the first.
func (t *transaction) appendMember(p *plan) {
	if t.directorySteps == nil {
		t.directorySteps = map[directoryStepKey]*pb.Step{}
		t.localSteps = slices.DeleteFunc(t.localSteps, t.absorbStep)
		// The first member may claim the keys of its shares after the others have been planned again, which reuses their steps.
		t.shares = slices.Clone(t.shares)
		for index, remote := range t.shares {
			copied := *remote
			copied.steps = slices.DeleteFunc(slices.Clone(remote.steps), t.absorbStep)
			t.shares[index] = &copied
		}
	}
	t.members = append(t.members, p)
	t.localSteps = append(t.localSteps, slices.DeleteFunc(p.localSteps, t.absorbStep)...)
	for _, added := range p.shares {
		remote := t.findShare(added.partitionID)
		remote.steps = append(remote.steps, slices.DeleteFunc(added.steps, t.absorbStep)...)
	}
}

// findShare returns nil unless partitionID is a participant.
func (t *transaction) findShare(partitionID uint64) *share {
	if index := slices.IndexFunc(t.shares, func(remote *share) bool { return remote.partitionID == partitionID }); index >= 0 {
		return t.shares[index]
	}
	return nil
}

// absorbStep reports whether an earlier step now covers step. The mutations of one directory all check it and
// touch it, and a transaction needs to do that once.
func (t *transaction) absorbStep(step *pb.Step) bool {
	if step.Kind != pb.StepKind_STEP_KIND_CHECK_INODE && step.Kind != pb.StepKind_STEP_KIND_TOUCH_DIRECTORY {
		return false
	}
	key := directoryStepKey{step.Kind, step.Inode}
	earlier := t.directorySteps[key]
	if earlier != nil && bytes.Equal(earlier.Attributes, step.Attributes) && earlier.KeepsModifyTime == step.KeepsModifyTime &&
		earlier.RestoredModifyTime == nil && step.RestoredModifyTime == nil {
		earlier.LinkDelta += step.LinkDelta
		return true
	}
	t.directorySteps[key] = step
	return false
}

// commit runs the two phases. The caller must resolve t.unresolved.
func (t *transaction) commit(ctx context.Context) (outcome partition.Outcome, err error) {
	key, startTime := t.beginTransaction(t.term), time.Now()
	participants, err := t.prepare(ctx, key)
	if err == nil {
		if t.isBatch {
			timer := time.AfterFunc(t.getWaitTimeout(), t.replaceRunner)
			defer func() { t.isRunnerReplaced = !timer.Stop() }()
		}
		outcome, err = t.commitDecision(ctx, t.buildDecision(key, participants), startTime)
		t.lastDuration.Store(int64(time.Since(startTime)))
		if err != nil {
			// The decision may still apply, so only a leader that has applied past it may abort.
			t.endTransaction(key)
			return outcome, err
		}
		if outcome.IsCommitted {
			t.unresolved = &committedTransaction{key, participants}
			return outcome, nil
		}
	}
	t.endTransaction(key)
	runInParallel(len(participants), func(index int) { t.abortIntent(context.WithoutCancel(ctx), participants[index].PartitionId, key) })
	return outcome, err
}

// prepare asks each participant for an intent, and returns those that were granted.
func (t *transaction) prepare(ctx context.Context, key partition.TransactionKey) (participants []*pb.Participant, err error) {
	first, shares := t.members[0], t.shares
	// A participant that may revoke goes first, so that the others hold no intent during its wait.
	if index := slices.IndexFunc(shares, func(remote *share) bool { return remote.changesEdge }); index >= 0 {
		shares[0], shares[index] = shares[index], shares[0]
		if t.sendPrepare(ctx, key, shares[0]); shares[0].err != nil {
			t.shares = shares[:1]
		}
		shares = t.shares[1:]
	}
	runInParallel(len(shares), func(index int) { t.sendPrepare(ctx, key, shares[index]) })
	if earlier := t.unresolved; earlier != nil && t.shares[0].response.GetResolvedCount() == 1 {
		t.recordResolved(earlier.key)
	} else {
		t.resolveInBackground(earlier)
	}
	t.unresolved = nil
	for _, remote := range t.shares {
		allocates := remote.partitionID == first.placement.PartitionID
		if remote.err != nil && remote.response == nil {
			// A slow participant still commits the intent, which would lock the next attempt until its recovery.
			t.replica.Spawn(func(ctx context.Context) { t.abortIntent(ctx, remote.partitionID, key) })
		}
		switch {
		case remote.err == nil:
			participants = append(participants, &pb.Participant{PartitionId: remote.partitionID, IntentIndex: remote.response.IntentIndex})
			if allocates {
				for index, member := range t.members {
					member.planner.SetNewInode(remote.response.Inode + uint64(index))
				}
			}
		case allocates && (len(t.members) == 1 || !errors.Is(remote.err, errConflict)):
			t.peers.ReportRefusal(first.placement, remote.response.GetStatus() != pb.Status_STATUS_NOT_OPEN)
			if err = errRefused; remote.response == nil && !t.hasSlowAllocation() {
				err = errSlowAllocation
				for _, member := range t.members {
					member.hasSlowAllocation = true
				}
			}
		case remote.response.GetStatus() == pb.Status_STATUS_NOT_OPEN:
			err = errNoDentrySpace
		default:
			err = remote.err
		}
	}
	return participants, err
}

func (t *transaction) hasSlowAllocation() bool {
	return slices.ContainsFunc(t.members, func(member *plan) bool { return member.hasSlowAllocation })
}

func (t *transaction) sendPrepare(ctx context.Context, key partition.TransactionKey, remote *share) {
	first, startTime := t.members[0], time.Now()
	if remote.partitionID == first.placement.PartitionID && !t.hasSlowAllocation() { // Another partition may take the new inode sooner.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, t.getWaitTimeout())
		defer cancel()
	}
	prepare := &pb.Prepare{
		Id: key.ID(), Steps: remote.steps, ExceedSizeLimit: first.placement.ExceedSizeLimit, Time: t.time, FirstAttemptTime: first.priority.firstAttemptTime,
	}
	if slices.ContainsFunc(remote.steps, func(step *pb.Step) bool { return step.Kind == pb.StepKind_STEP_KIND_SET_DENTRY }) {
		t.inspect(func(state *partition.Partition) { prepare.FreedDentryBytes = state.GetFreedDentryBytes(t.localSteps) })
	}
	request := &pb.TransactionRequest{
		Prepare: prepare, EarlierResolve: t.unresolved.getResolve(0), IsBatch: t.isBatch, IsRepair: first.Command.Mutation.RepairsSurplusName,
	}
	// A prepare is idempotent. It is repeated while the participant is frozen, and while it may be holding an election, which
	// takes a few commits. An abort would discard the intents of the others.
	for isRepeated := true; isRepeated; {
		remote.response, remote.err = t.call(ctx, remote.partitionID, request)
		isElecting := remote.response == nil && time.Since(startTime) < electionDurationFactor*t.estimateDuration()
		isRepeated = remote.err != nil && (isElecting || remote.response.GetHasMore()) && clock.Sleep(ctx, maxConflictBackoff) == nil
	}
	if remote.err == nil {
		t.lastCommitDuration.Store(int64(time.Since(startTime)))
	}
}

func (t *transaction) buildDecision(key partition.TransactionKey, participants []*pb.Participant) *pb.PartitionCommand {
	decision := &pb.Decision{Id: key.ID(), Steps: t.localSteps, Participants: participants, Time: t.time}
	command := &pb.PartitionCommand{Decision: decision}
	for index, member := range t.members {
		command.CheckedTerm = max(command.CheckedTerm, member.Command.CheckedTerm) // Each is zero or t.term.
		if session, result := member.Command.Session, member.planner.Result.Encode(); index == 0 {
			command.Session, decision.Result = session, result
		} else {
			decision.BatchedResults = append(decision.BatchedResults, &pb.BatchedResult{Session: session, Result: result})
		}
	}
	return command
}

// commitDecision commits the decision of command. If only intents of younger transactions lock it, it waits briefly for
// them and commits again. They may be locked by this transaction's intents, and all would otherwise abort each time.
func (t *transaction) commitDecision(ctx context.Context, command *pb.PartitionCommand, startTime time.Time) (partition.Outcome, error) {
	outcome, err := t.revocation.commit(t.Executor, command)
	if err == nil {
		outcome, err = t.repeatAfterFreeze(ctx, command, outcome)
	}
	if err != nil || outcome.Disposition != partition.Locked {
		return outcome, err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), min(decisionWaitFactor*time.Since(startTime), t.getCallTimeout()))
	defer cancel()
	for ctx.Err() == nil && t.replica.GetServingTerm() == t.term {
		var oldest *pb.Prepare
		applied := t.replica.GetApplySignal()
		t.inspect(func(state *partition.Partition) { oldest = state.FindOldestConflict(t.localSteps) })
		if oldest == nil {
			return t.replica.Commit(command)
		}
		if getPreparePriority(oldest).compare(t.members[0].priority) < 0 {
			break
		}
		waitForSignal(ctx, applied, math.MaxInt64)
	}
	return outcome, nil
}

// abortIntent discards the intent of a transaction that cannot commit.
func (x *Executor) abortIntent(ctx context.Context, partitionID uint64, key partition.TransactionKey) {
	ctx, cancel := context.WithTimeout(ctx, abortTimeout)
	defer cancel()
	_, _ = x.peers.Call(ctx, partitionID, &pb.TransactionRequest{Resolve: &pb.Resolve{Id: key.ID()}})
}

// beginTransaction allocates an id. A term has one leader, which runs once, so the id is unique.
func (x *Executor) beginTransaction(term uint64) partition.TransactionKey {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.lastCounter++
	key := partition.TransactionKey{Coordinator: x.partitionID, Term: term, Counter: x.lastCounter}
	addKey(&x.active, key)
	return key
}

func (x *Executor) endTransaction(key partition.TransactionKey) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	delete(x.active, key)
}

// addKey inserts key into a set that may be nil, and reports whether it was absent.
func addKey(set *map[partition.TransactionKey]struct{}, key partition.TransactionKey) bool {
	if *set == nil {
		*set = map[partition.TransactionKey]struct{}{}
	}
	_, wasPresent := (*set)[key]
	(*set)[key] = struct{}{}
	return !wasPresent
}
