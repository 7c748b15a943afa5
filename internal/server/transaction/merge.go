package transaction

import (
	"bytes"
	"context"
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// batchMerger builds one transaction from the mutations whose steps could hold their locks at the same time.
// No effect of one then changes what another has checked, so they may apply in any order.
type batchMerger struct {
	merged         *transaction
	isSingle       bool
	locks          partition.LockSet
	directorySteps map[directoryStepKey]*pb.Step
}

type directoryStepKey struct {
	kind  pb.StepKind
	inode uint64
}

func newBatchMerger(key queueKey, mutationCount int, now int64) batchMerger {
	return batchMerger{isSingle: mutationCount == 1, merged: &transaction{
		members: make([]*transaction, 0, mutationCount), shares: []*share{{partitionID: key.participantID}},
		placement: key.placement, time: now, isBatch: true,
	}}
}

// tryAdd makes a mutation a member, unless it conflicts with one.
func (m *batchMerger) tryAdd(mutation *queuedMutation) bool {
	merged, localSteps, remoteSteps := m.merged, mutation.localSteps, mutation.shares[0].steps
	if m.isSingle {
		merged.members, merged.localSteps, merged.shares[0].steps = append(merged.members, mutation.transaction), localSteps, remoteSteps
		return true
	}
	// Two attempts at one mutation conflict through their locks only if it has effects.
	isRepeated := len(mutation.planner.Steps) == 0 && slices.ContainsFunc(merged.members, func(member *transaction) bool {
		return member.session.ClientId == mutation.session.ClientId && member.session.Sequence == mutation.session.Sequence
	})
	if isRepeated || !m.locks.TryAcquire(localSteps, remoteSteps) {
		return false
	}
	merged.members = append(merged.members, mutation.transaction)
	merged.localSteps = append(merged.localSteps, slices.DeleteFunc(localSteps, m.absorbStep)...)
	merged.shares[0].steps = append(merged.shares[0].steps, slices.DeleteFunc(remoteSteps, m.absorbStep)...)
	return true
}

// absorbStep reports whether an earlier step now covers step. The mutations of one directory all check it and
// touch it, and a transaction needs to do that once.
func (m *batchMerger) absorbStep(step *pb.Step) bool {
	if step.Kind != pb.StepKind_STEP_KIND_CHECK_INODE && step.Kind != pb.StepKind_STEP_KIND_TOUCH_DIRECTORY {
		return false
	}
	key := directoryStepKey{step.Kind, step.Inode}
	earlier := m.directorySteps[key]
	if earlier != nil && bytes.Equal(earlier.Attributes, step.Attributes) {
		earlier.LinkDelta += step.LinkDelta
		return true
	}
	if m.directorySteps == nil {
		m.directorySteps = map[directoryStepKey]*pb.Step{}
	}
	m.directorySteps[key] = step
	return false
}

// batchLeaseGuard is a leaseGuard for each mutation of a batch. One revocation of all keys would make every
// mutation wait for the holders of any.
type batchLeaseGuard struct {
	revoked  *pb.Revoked
	releases []func()
}

// tryRevoke adds keys to those that are revoked, unless a client may still use one.
func (g *batchLeaseGuard) tryRevoke(ctx context.Context, replica Replica, keys []*pb.LeaseKey) bool {
	guard := leaseGuard{replica: replica}
	if isRevoked := guard.tryRevoke(ctx, keys); !isRevoked || len(keys) == 0 {
		return isRevoked
	}
	if g.releases = append(g.releases, guard.release); g.revoked == nil {
		g.revoked = &pb.Revoked{Term: guard.revoked.Term}
	}
	if guard.revoked.Term != g.revoked.Term {
		return false
	}
	g.revoked.Keys = append(g.revoked.Keys, keys...)
	return true
}

func (g *batchLeaseGuard) close() {
	for _, release := range g.releases {
		release()
	}
}
