package transaction

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

// plan is a mutation that is not direct, with the checks and effects of its last attempt.
type plan struct {
	*Mutation
	priority priority
	// ticket is nil unless the mutation runs alone.
	ticket *ticket
	// time is the timestamp of the effects.
	time    int64
	planner namespace.Planner
	// isLocal means that the command is proposed as it is, and planned again when it applies.
	isLocal    bool
	localSteps []*pb.Step
	// shares are the steps of the other participants.
	shares      []*share
	placement   Placement
	changedKeys changedKeys
	// missingKeys are the reads from another partition that the plan needs from its batch.
	missingKeys []*pb.LeaseKey
	// prefetched serves the plans up to the first attempt that the mutation makes alone.
	prefetched prefetchedReads
	// isPredicted means that the first plan has assumed its remote reads.
	isPredicted bool
	// remoteReads are those of the last plan of a mutation that runs alone.
	remoteReads prefetchedReads
	// overlay is set while the mutation is planned on the effects of others.
	overlay *overlay
	// refusesCombining is set once a partition has lacked the space for a transaction that the mutation shared.
	refusesCombining bool
	// hasRemoteTurn is set from the end of claimRemoteKeys until the next prepare.
	hasRemoteTurn bool
	// quotaWait is set if the last plan or proposal has met a quota that only the leader can decide.
	quotaWait *partition.QuotaWait
}

// share is the part of a transaction in one other partition.
type share struct {
	partitionID uint64
	steps       []*pb.Step
	// changesEdge means that the participant may have to revoke copies before its prepare.
	changesEdge bool
	response    *pb.Response
	err         error
}

func (x *Executor) newPlan(mutation *Mutation) *plan {
	now := x.now().UnixNano()
	for mutation.firstAttemptTime == 0 {
		if last := x.lastFirstAttemptTime.Load(); x.lastFirstAttemptTime.CompareAndSwap(last, max(now, last+1)) {
			mutation.firstAttemptTime = max(now, last+1)
		}
	}
	return &plan{Mutation: mutation, time: now, priority: priority{firstAttemptTime: mutation.firstAttemptTime, coordinatorID: x.partitionID}}
}

func (p *plan) hasParticipant(partitionID uint64) bool {
	return slices.ContainsFunc(p.shares, func(remote *share) bool { return remote.partitionID == partitionID })
}

// buildPlan runs the POSIX rules and divides the checks and effects among the partitions. With the context of
// getCanceledContext it does not block, and fails with errRemoteRead at a read that is not prefetched.
func (x *Executor) buildPlan(ctx context.Context, p *plan) error {
	command := &p.Command
	view := &recordingView{ctx: ctx, executor: x, prefetched: p.prefetched, overlay: p.overlay, isAlone: p.ticket != nil && p.overlay == nil}
	p.isLocal, p.localSteps, p.shares, p.placement, p.missingKeys = false, nil, nil, Placement{}, nil
	if !isCheckedInTerm(command, x.replica.GetServingTerm()) {
		return multiraft.ErrNotLeader
	}
	if p.isLocal = !x.needsPlan(command); p.isLocal {
		return nil
	}
	p.changedKeys = changedKeys{}
	p.planner.PlanEntryChange(view, partition.NewOperation(command, p.time))
	switch p.remoteReads, p.quotaWait = view.remoteReads, view.quotaWait; {
	case errors.Is(view.err, errTooManyAncestors):
		p.planner.Steps, p.planner.Result = nil, namespace.Result{Errno: syscall.ENAMETOOLONG}
		return nil
	case view.hasStaleOperand(command.Mutation):
		p.planner.Steps, p.planner.Result = nil, namespace.Result{Errno: syscall.ESTALE}
		return nil
	case view.err == nil:
		return x.assignSteps(p, view)
	case errors.Is(view.err, errRemoteRead):
		p.missingKeys = x.listRemoteReads(command.Mutation, view.missingKey)
	}
	return view.err
}

// isCheckedInTerm reports whether the replica serves in term, and has checked the path of command in no other.
func isCheckedInTerm(command *pb.PartitionCommand, term uint64) bool {
	return term != 0 && (command.CheckedTerm == 0 || command.CheckedTerm == term)
}

// needsPlan is false if the partition can answer a command without any other.
func (x *Executor) needsPlan(command *pb.PartitionCommand) bool {
	mutation := command.Mutation
	if !namespace.ChangesEntries(mutation.Kind) || namespace.ValidateMutation(mutation) != 0 {
		return false
	}
	state := x.replica.LockState()
	defer x.replica.UnlockState()
	_, isAnswered := state.CheckSession(command.Session)
	// Only the owner of the parent may coordinate: it holds the client's result, and its plan allocates. Neither the owner
	// nor the generation of a number changes, so the decision need not check them again.
	return !isAnswered && state.CheckOwnership(mutation.Inode) == partition.Done && state.HasGenerations(mutation)
}

// listRemoteReads returns first, and the dentry that the plan is going to read from the same partition.
func (x *Executor) listRemoteReads(mutation *pb.Mutation, first *pb.LeaseKey) []*pb.LeaseKey {
	next := &pb.LeaseKey{Parent: mutation.NewParent, Name: mutation.NewName}
	if mutation.Kind == pb.MutationKind_MUTATION_KIND_LINK {
		next.Parent, next.Name = mutation.TargetParent, mutation.TargetName
	}
	if next.Parent == 0 || len(first.Name) > 0 || x.peers.FindOwner(next.Parent) != x.peers.FindOwner(first.Parent) {
		return []*pb.LeaseKey{first}
	}
	return []*pb.LeaseKey{first, next}
}

// assignSteps gives each step to the partition that owns its inode, and chooses the partition of a new inode.
func (x *Executor) assignSteps(p *plan, view *recordingView) (err error) {
	var remoteSteps []*pb.Step
	mutation := p.Command.Mutation
	request := PlacementRequest{PartitionID: x.partitionID, Parent: mutation.Inode, ClientID: p.Command.Session.GetClientId(), PreviousID: p.placedID}
	x.inspect(func(state *partition.Partition) {
		request.State, request.HasNumbers = state.GetState(), state.HasNumbers()
		steps := slices.Concat(view.checks, p.planner.Steps)
		p.localSteps = steps[:0]
		for _, step := range steps {
			if state.Owns(step.Inode) {
				p.localSteps = append(p.localSteps, step)
			} else if step.Kind != pb.StepKind_STEP_KIND_CREATE_INODE {
				remoteSteps = append(remoteSteps, step)
			}
		}
		p.changedKeys = x.findChangedKeys(state, p.localSteps)
	})
	for _, step := range remoteSteps {
		owner, err := x.findRemoteOwner(step.Inode)
		if err != nil {
			return err
		}
		remote := p.addRemoteStep(owner, step)
		remote.changesEdge = remote.changesEdge || view.hasReadRemoteEdge && step.Kind == pb.StepKind_STEP_KIND_SET_DENTRY
	}
	if creation := namespace.FindCreation(p.planner.Steps); creation != nil {
		parent, _ := view.GetInode(request.Parent)
		request.IsDirectory, request.SiblingCount = inode.TypeOf(mutation.Mode) == inode.TypeDirectory, int(parent.LinkCount)-2
		if p.placement, err = x.peers.ChoosePartition(request); err == nil && p.placement.PartitionID != x.partitionID {
			p.addRemoteStep(p.placement.PartitionID, creation)
		}
		p.placedID = p.placement.PartitionID
	}
	p.isLocal = err == nil && len(p.shares) == 0
	return err
}

func (p *plan) addRemoteStep(partitionID uint64, step *pb.Step) *share {
	index := slices.IndexFunc(p.shares, func(candidate *share) bool { return candidate.partitionID == partitionID })
	if index < 0 {
		index, p.shares = len(p.shares), append(p.shares, &share{partitionID: partitionID})
	}
	p.shares[index].steps = append(p.shares[index].steps, step)
	return p.shares[index]
}

// findRemoteOwner returns the partition of an inode that the local partition does not own.
func (x *Executor) findRemoteOwner(number uint64) (uint64, error) {
	if owner := x.peers.FindOwner(number); owner != 0 && owner != x.partitionID {
		return owner, nil
	}
	return 0, errStaleRoute
}
