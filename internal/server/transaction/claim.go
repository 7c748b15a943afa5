package transaction

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// An attempt holds intents and the turn of its coordinator's queues, so it never waits for an older operation: its prepare is
// refused instead. The mutation then waits between two attempts, in the queues of all its participants. There it has only
// claims, which delay only younger operations, so no cycle of waits can form.

var errNeedsClaims = fmt.Errorf("%w: the mutation has no turn at its participants", ErrRetry)

// needsClaims reports whether a prepare of the last plan would probably be refused, and then abort the intents of others.
func (p *plan) needsClaims() bool {
	return !p.hasRemoteTurn && len(p.shares) > 0 && (p.ticket.hasClaimedRemotely || len(p.shares) > 1 && p.ticket.keys != nil)
}

// claimRemoteKeys returns once the mutation has its turn at every participant of its last plan, or with errContended after deadline.
func (x *Executor) claimRemoteKeys(ctx context.Context, p *plan, deadline time.Time) error {
	p.ticket.hasClaimedRemotely = true
	for !p.hasRemoteTurn {
		// The claims of a mutation that needs a lost partition would only delay others.
		if x.hasSilentParticipant(p.hasParticipant) {
			p.hasRemoteTurn = true
			break
		}
		failures, reads := make([]error, len(p.shares)), make([]prefetchedReads, len(p.shares))
		runInParallel(len(p.shares), func(index int) { reads[index], failures[index] = x.sendClaim(ctx, p, p.shares[index]) })
		for _, remote := range p.shares {
			if !slices.Contains(p.ticket.claimedPartitions, remote.partitionID) {
				p.ticket.claimedPartitions = append(p.ticket.claimedPartitions, remote.partitionID)
			}
		}
		if index := slices.IndexFunc(failures, func(err error) bool { return err != nil && !errors.Is(err, errConflict) }); index >= 0 {
			return failures[index]
		}
		if p.hasRemoteTurn = errors.Join(failures...) == nil; p.hasRemoteTurn {
			for _, read := range reads {
				p.prefetched = prefetchedReads{append(p.prefetched.keys, read.keys...), append(p.prefetched.results, read.results...)}
			}
		} else if !time.Now().Before(deadline) {
			return errContended
		}
	}
	return nil
}

// sendClaim also repeats the last plan's reads of that participant, which the next plan mostly needs again.
func (x *Executor) sendClaim(ctx context.Context, p *plan, remote *share) (prefetchedReads, error) {
	request := x.buildClaim(p.priority, remote.steps, x.getStallPolicy().timeout)
	for _, read := range p.remoteReads.keys {
		if x.peers.FindOwner(read.Parent) == remote.partitionID {
			request.Fetches = append(request.Fetches, read)
		}
	}
	switch response, err := x.call(ctx, remote.partitionID, request); {
	case response == nil || errors.Is(err, errConflict):
		return prefetchedReads{}, err
	case err != nil || len(response.Fetched) != len(request.Fetches):
		return prefetchedReads{}, nil // Any other refusal, such as that of an earlier release, is left to the prepare.
	default:
		return prefetchedReads{request.Fetches, response.Fetched}, nil
	}
}

func (x *Executor) buildClaim(claimant priority, steps []*pb.Step, duration time.Duration) *pb.TransactionRequest {
	return &pb.TransactionRequest{Claim: &pb.KeyClaim{
		Prepare:  &pb.Prepare{Id: &pb.TransactionID{Coordinator: x.partitionID}, Steps: steps, FirstAttemptTime: claimant.firstAttemptTime},
		Duration: int64(duration),
	}}
}

// releaseRemoteKeys ends the claims that no prepare has taken over. One that it misses expires.
func (x *Executor) releaseRemoteKeys(p *plan) {
	for _, partitionID := range p.ticket.claimedPartitions {
		request := x.buildClaim(p.priority, nil, 0)
		x.replica.Spawn(func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, abortTimeout)
			defer cancel()
			_, _ = x.peers.Call(ctx, partitionID, request)
		})
	}
	p.ticket.claimedPartitions = nil
}

// ClaimKeys serves a pb.KeyClaim. It returns Done once the transaction has its turn, and Outdated if it must ask again.
func (x *Executor) ClaimKeys(ctx context.Context, claim *pb.KeyClaim) partition.Disposition {
	return x.waitWithClaim(ctx, x.takePrepareTicket(claim.Prepare), claim.Prepare.Steps, min(time.Duration(claim.Duration), 2*maxTransactionDuration))
}

// ClaimName is ClaimKeys for a client, which looks up the name and then sends a request to the partition of its inode. callID is the
// same in each request of that call. A duration of zero ends the claim.
func (x *Executor) ClaimName(ctx context.Context, callID, parent uint64, name []byte, duration time.Duration) partition.Disposition {
	var steps []*pb.Step
	if duration > 0 {
		steps = []*pb.Step{{Kind: pb.StepKind_STEP_KIND_CHECK_DENTRY, Inode: parent, Name: name}}
	}
	claimant := x.queues.takeTicket(operationID{0, callID}, priority{firstAttemptTime: x.now().UnixNano(), coordinatorID: x.partitionID})
	return x.waitWithClaim(ctx, claimant, steps, min(duration, maxStallTimeout))
}

// waitWithClaim returns the ticket of claimant. Its claim of the keys of steps then lasts for duration.
func (x *Executor) waitWithClaim(ctx context.Context, claimant *ticket, steps []*pb.Step, duration time.Duration) partition.Disposition {
	defer x.queues.returnTicket(claimant, len(steps) > 0)
	if len(steps) == 0 {
		return partition.Done
	}
	claimant.awaitsRunner, claimant.hasTurn, claimant.hasOvertaken = true, false, false
	x.queues.setStallTimeout(claimant, duration)
	x.queues.claim(claimant, listExclusiveKeys(steps), false)
	if !x.queues.waitForTurn(ctx, claimant, listLockedKeys(steps), x.getStallPolicy()) {
		return partition.Outdated
	}
	for {
		applied := x.replica.GetApplySignal()
		x.inspect(func(state *partition.Partition) { claimant.hasTurn = state.FindOldestConflict(steps) == nil })
		if claimant.hasTurn {
			return partition.Done
		}
		if ctx.Err() != nil || time.Until(claimant.deadline) <= 0 {
			return partition.Outdated
		}
		waitForSignal(ctx, applied, time.Until(claimant.deadline))
	}
}
