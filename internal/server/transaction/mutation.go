package transaction

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

const (
	// maxSubmissions bounds the batches that one request joins. It then runs alone, which has a timeout. When a partition
	// fills, every mutation in flight needs another.
	maxSubmissions = 4
	// maxImmediateRetries is how often a mutation that met an intent is repeated after the next entry, or after
	// unlockPollInterval, without a backoff. The intent is most often that of the same client's previous mutation, whose
	// resolve is already under way.
	maxImmediateRetries = 4
	unlockPollInterval  = 2 * time.Millisecond
	minConflictBackoff  = 500 * time.Microsecond
	maxConflictBackoff  = 50 * time.Millisecond
)

// Mutation is one request of a client, from its classification until its final outcome.
type Mutation struct {
	Command pb.PartitionCommand
	// Proposal receives the outcome. The executor does not call its Command method.
	Proposal multiraft.Proposal

	submissionCount  int
	firstAttemptTime int64
	// job is nil unless the executor has to complete Proposal.
	job *job
	// hasSlowAllocation is set after errSlowAllocation.
	hasSlowAllocation bool
	// placedID is the partition that the last plan chose for the new inode.
	placedID uint64
}

// Submit takes a mutation for which IsDirect is false, and does not block. If the result is true, the mutation is local after
// all, and the caller proposes its command. Otherwise the executor completes or fails its proposal.
func (x *Executor) Submit(mutation *Mutation) (isDirect bool) {
	p := x.newPlan(mutation)
	err := x.buildFirstPlan(p)
	mutation.submissionCount++
	switch {
	case mutation.submissionCount > maxSubmissions || mutation.Command.Mutation.RepairsSurplusName || x.isContended(mutation.Command.Mutation):
	case x.queues.isRetained(x.findTicketID(mutation)):
	case p.isLocal:
		var leases revocation
		if mutation.submissionCount == 1 && leases.revoke(getCanceledContext(), x.replica, p.changedKeys) == nil {
			mutation.Command.Revoked, mutation.Command.ExceedSizeLimit = leases.revoked, p.placement.ExceedSizeLimit
			return true
		}
	case x.joinJob(mutation), (err == nil || errors.Is(err, errRemoteRead)) && x.joinBatch(p):
		return false
	}
	x.runAlone(p, err)
	return false
}

// Finish takes the outcome of a mutation's proposal, and reports whether that is final. Otherwise the executor continues, and
// completes or fails the proposal again.
func (x *Executor) Finish(mutation *Mutation, outcome *partition.Outcome) (isFinal bool) {
	err := getAttemptError(outcome)
	if err == nil {
		return true
	}
	if x.ObserveOutcome(outcome); outcome.Disposition == partition.NeedsTransaction {
		mutation.submissionCount = max(mutation.submissionCount, 1)
		x.Submit(mutation)
	} else {
		p := x.newPlan(mutation)
		p.isLocal, p.quotaWait = true, outcome.QuotaWait
		p.changedKeys.addOutcome(outcome)
		x.runAlone(p, err)
	}
	return false
}

// getAttemptError returns nil if outcome is one for the client.
func getAttemptError(outcome *partition.Outcome) error {
	switch outcome.Disposition {
	case partition.Locked:
		return errLocked
	case partition.Outdated, partition.NeedsTransaction:
		return errConflict
	case partition.NeedsRevocation, partition.NeedsRelease:
		return errNeedsRevocation
	default:
		return nil
	}
}

// runAlone gives a mutation a goroutine, which repeats it until it has an outcome or has waited too long for others. cause is the
// error of its last attempt, if any.
func (x *Executor) runAlone(p *plan, cause error) {
	if x.joinJob(p.Mutation) {
		return
	}
	p.ticket = x.queues.takeTicket(x.findTicketID(p.Mutation), p.priority)
	p.ticket.id = getMutationID(p.Command.Session)
	p.ticket.deadline = time.Now().Add(x.getWaitTimeout()) // It covers the client's backoff, so the next request follows at once.
	p.priority = p.ticket.priority
	p.ticket.arrivalIndex = cmp.Or(p.ticket.arrivalIndex, p.Command.Mutation.ArrivalIndex)
	p.Command.Mutation.ArrivalIndex, p.quotaWait = p.ticket.arrivalIndex, cmp.Or(p.ticket.quotaWait, p.quotaWait)
	if isConflict(cause) || !p.isLocal && x.isContended(p.Command.Mutation) {
		p.prefetched = prefetchedReads{} // The older mutation changes them.
		x.claimKeys(p)
	}
	isSpawned := x.replica.SpawnMutation(func(ctx context.Context) {
		ctx, cancel := x.jobs.cancelWhenIdle(ctx, p.job)
		defer cancel()
		outcome, err := x.runAttempts(ctx, p)
		if !errors.Is(err, errContended) && !isConflict(err) {
			x.releaseRemoteKeys(p)
		}
		isRetried := errors.Is(err, ErrRetry)
		if err == nil && outcome.Result.IsIndirect && p.Command.Mutation.TargetParent != 0 {
			isRetried, p.ticket.id, p.ticket.arrivalIndex = true, getLinkID(&p.Command), 0
			x.queues.claim(p.ticket, nil, false)
		}
		p.ticket.quotaWait = p.quotaWait
		p.ticket.retention = 2 * x.estimateDuration() // The next request may wait for an intent on its path.
		if x.queues.returnTicket(p.ticket, isRetried); err != nil {
			x.failJobs(err, p)
		} else {
			x.completeJobs([]*plan{p}, func(*plan) partition.Outcome { return outcome })
		}
	})
	if !isSpawned {
		x.queues.returnTicket(p.ticket, true)
		x.failJobs(multiraft.ErrOverloaded, p)
	}
}

// getLinkID identifies a link whose source has been replaced. The client repeats it with another sequence and inode.
func getLinkID(command *pb.PartitionCommand) operationID {
	link := command.Mutation
	return operationID{command.Session.ClientId, maphash.Comparable(nameSeed, [...]key{getDentryKey(link.Inode, link.Name), getDentryKey(link.TargetParent, link.TargetName)})}
}

// findTicketID returns the id under which an earlier request of mutation may have left its ticket.
func (x *Executor) findTicketID(mutation *Mutation) operationID {
	id := getMutationID(mutation.Command.Session)
	if mutation.Command.Mutation.TargetParent != 0 && !x.queues.isRetained(id) {
		return getLinkID(&mutation.Command)
	}
	return id
}

// claimKeys makes younger operations on the keys of a mutation wait for it. Only a lock can stop a local mutation, so that
// delays nothing but prepares.
func (x *Executor) claimKeys(p *plan) {
	x.queues.claim(p.ticket, x.appendKeys(nil, p.Command.Mutation), p.isLocal)
}

// runAttempts returns an outcome for the client, an error that matches ErrRetry, or that of a proposal.
func (x *Executor) runAttempts(ctx context.Context, p *plan) (partition.Outcome, error) {
	startTime := time.Now()
	for backoff, lockCount, hasRefreshedRoute := minConflictBackoff, 0, false; ; {
		switch hasTurn, result := x.waitOrCombine(ctx, p); {
		case result.isFinal:
			return result.outcome, result.err
		case !hasTurn && !p.isLocal:
			return partition.Outcome{}, errContended
		}
		if p.ticket.turnTime.IsZero() && p.ticket.keys != nil && !p.isLocal {
			p.ticket.turnTime = time.Now()
		}
		applied, attemptTime := x.replica.GetApplySignal(), time.Now()
		outcome, err := x.attempt(ctx, p)
		if errors.Is(err, errNeedsClaims) { // A claim and a second plan follow. Waiters must not overtake until the first turn has ended.
			x.turns.observeTurn(3*time.Since(attemptTime) + x.estimateDuration())
		} else if err == nil && !p.ticket.turnTime.IsZero() {
			x.turns.observeTurn(time.Since(p.ticket.turnTime))
		}
		if x.queues.endAttempt(p.ticket, false); isConflict(err) {
			x.claimKeys(p)
		}
		deadline := startTime.Add(x.getWaitTimeout())
		if errors.Is(err, errNeedsClaims) || isConflict(err) && len(p.shares) > 0 {
			if err := x.claimRemoteKeys(ctx, p, deadline); err != nil {
				return partition.Outcome{}, err
			}
		}
		switch {
		case err == nil || ctx.Err() != nil:
			return outcome, err
		case errors.Is(err, errNeedsClaims) || errors.Is(err, errSlowAllocation):
			continue
		case !time.Now().Before(deadline):
			return outcome, err
		case errors.Is(err, errRefused) || errors.Is(err, errNeedsRevocation):
			continue
		case errors.Is(err, errLocked) && (p.ticket.arrivalIndex != 0 || p.quotaWait != nil) && x.waitForQuotaWork(ctx):
			continue
		case errors.Is(err, errLocked) && lockCount < maxImmediateRetries:
			lockCount++
			waitForSignal(ctx, applied, unlockPollInterval)
			continue
		case errors.Is(err, errStaleRoute) && !hasRefreshedRoute:
			hasRefreshedRoute = true
			refreshContext, cancel := context.WithDeadline(ctx, deadline)
			x.peers.RefreshRoute(refreshContext)
			cancel()
		case !isConflict(err):
			return outcome, err
		}
		if clock.Sleep(ctx, rand.N(backoff)) != nil {
			return outcome, err
		}
		backoff = min(2*backoff, maxConflictBackoff)
	}
}

// waitForQuotaWork reports false if the partition has no audit or check.
func (x *Executor) waitForQuotaWork(ctx context.Context) bool {
	ended := x.replica.StartQuotaWork()
	if ended != nil {
		waitForSignal(ctx, ended, maxConflictBackoff)
	}
	return ended != nil
}

// awaitsQuota reports whether p.quotaWait is still undecided. It attaches a refusal to the command.
func (x *Executor) awaitsQuota(p *plan) bool {
	if wait := p.quotaWait; wait != nil && p.Command.Mutation.Kind != pb.MutationKind_MUTATION_KIND_CANCEL {
		decision := x.replica.DecideQuota(wait)
		if decision.IsPending() {
			return true
		}
		if decision.IsRefused {
			p.Command.RefusedGrowth = &pb.RefusedGrowth{Directory: wait.Directory, Bytes: wait.Growth.Bytes}
		}
	}
	p.quotaWait = nil
	return false
}

// attempt plans a mutation, and commits it locally or as the first member of a transaction.
func (x *Executor) attempt(ctx context.Context, p *plan) (outcome partition.Outcome, err error) {
	if x.awaitsQuota(p) {
		return outcome, errLocked
	}
	txn, wasLocal := x.newTransaction(), p.isLocal
	defer txn.revocation.end()
	p.time = txn.time
	err = x.buildPlan(ctx, p)
	if p.prefetched = (prefetchedReads{}); p.isLocal != wasLocal && p.ticket.keys != nil {
		x.claimKeys(p)
	}
	if err == nil && p.needsClaims() {
		err = errNeedsClaims
	}
	if err == nil {
		err = txn.addMember(ctx, p)
	}
	if err != nil {
		return outcome, err
	}
	command := &p.Command
	if p.isLocal {
		command.ExceedSizeLimit = p.placement.ExceedSizeLimit
		outcome, err = txn.revocation.commit(x, command)
		p.quotaWait = outcome.QuotaWait
		p.changedKeys.addOutcome(&outcome)
	} else {
		combined := txn.combineWaiters()
		outcome, err = txn.commit(ctx)
		p.hasRemoteTurn, p.ticket.claimedPartitions = false, slices.DeleteFunc(p.ticket.claimedPartitions, func(partitionID uint64) bool {
			remote := txn.findShare(partitionID)
			return remote != nil && remote.response != nil
		})
		x.resolveInBackground(txn.unresolved)
		x.queues.finishCombined(combined, &outcome, err)
		x.queues.endAttempt(p.ticket, err == nil || isConflict(err))
		if outcome.Disposition == partition.NotOpen || errors.Is(err, errNoDentrySpace) {
			if len(combined) > 0 { // There may be space for this mutation.
				p.refusesCombining = true
				return partition.Outcome{}, errConflict
			}
			// An earlier attempt may still apply, so only a stored result is final.
			outcome, err = x.replica.Commit(&pb.PartitionCommand{
				Mutation: command.Mutation, Session: command.Session, CheckedTerm: command.CheckedTerm, LacksDentrySpace: true,
			})
		}
	}
	if err == nil {
		err = getAttemptError(&outcome)
	}
	return outcome, err
}

// waitForSignal returns when signal is closed, timeout has passed or ctx has ended.
func waitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-signal:
	case <-timer.C:
	case <-ctx.Done():
	}
}
