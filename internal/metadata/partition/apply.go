package partition

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// Disposition says whether a command or a read was executed. With any value but Done it had no effect.
type Disposition uint8

// The dispositions.
const (
	Done Disposition = iota
	// NoRange means that the partition has not committed its range yet.
	NoRange
	// Redirect means that the partition does not own the inode number.
	Redirect
	// Locked means that an intent holds something that the command reads or writes.
	Locked
	// Outdated means that a precondition of a transaction no longer holds, or that its term has ended.
	Outdated
	// NeedsTransaction means that the mutation involves another partition.
	NeedsTransaction
	// NeedsRevocation means that the command changes the leasable data in Outcome.LeaseKeys.
	NeedsRevocation
	// NotOpen means that the partition takes no new inode from another partition, or no dentry of a transaction.
	NotOpen
	// SessionExpired means that the stored result of an earlier attempt may have expired.
	SessionExpired
	// SequenceFinished means that the client has already declared the sequence finished.
	SequenceFinished
	// SessionFull means that the client has MaxStoredResults unfinished mutations.
	SessionFull
	// Malformed means that a chunk of a dump is invalid. Its earlier records have been stored.
	Malformed
	// NotServing means that the replica no longer leads. As a follower it may have applied entries that the new
	// leader has committed but not applied, so a result from its state could precede an older one from the leader.
	NotServing
)

// Entry identifies the log entry of a command.
type Entry struct {
	Index, Term uint64
	// Time is the wall time of the proposer, in nanoseconds since the Unix epoch.
	Time int64
}

// Outcome is what applying a command returns to its proposer.
type Outcome struct {
	Disposition Disposition
	// Result is the result of a mutation or a decision. For a prepare, Result.Inode is the allocated number.
	Result namespace.Result
	// IsCommitted reports that a decision was applied, rather than answered with a stored result.
	IsCommitted bool
	// IsFreezeStart reports that the command froze the partition, whose replicas now keep a snapshot.
	IsFreezeStart bool
	// IntentIndex is the log index of an intent or of a freeze.
	IntentIndex uint64
	LeaseKeys   []*pb.LeaseKey
}

// Applier applies commands. It holds the buffers that make this free of allocations, so that an idle
// partition holds none. The zero value is ready for use.
type Applier struct {
	command     pb.PartitionCommand
	mutation    pb.Mutation
	change      pb.AttributeChange
	credentials pb.Credentials
	session     pb.Session
	planner     namespace.Planner
	view        View
}

// BeginEntry records that the commands of entry follow. It is called for entries without commands too.
func (p *Partition) BeginEntry(entry Entry) { p.appliedIndex = entry.Index }

// Apply decodes and applies one command. It fails only if encoded is not a command.
func (a *Applier) Apply(p *Partition, entry Entry, encoded []byte) (outcome Outcome, err error) {
	if err := a.decode(encoded); err != nil {
		return outcome, fmt.Errorf("decode a command of entry %d: %w", entry.Index, err)
	}
	p.tables.SetWriting(true)
	defer p.tables.SetWriting(false)
	if a.command.QuotaThreshold != 0 {
		p.quotaThreshold = a.command.QuotaThreshold
	}
	switch command := &a.command; {
	case command.Freeze != nil:
		outcome = p.applyFreeze(entry, command.Freeze)
	case command.Assignment != nil:
		p.applyAssignment(entry, command.Assignment)
	case command.Load != nil:
		outcome = p.applyLoad(command.Load)
	case p.isFrozen(entry):
		outcome.Disposition = Locked
	case a.mutation.Kind != pb.MutationKind_MUTATION_KIND_UNSPECIFIED:
		outcome = a.applyMutation(p, entry)
	case command.Decision != nil:
		outcome, err = p.applyDecision(entry, command)
	case command.Prepare != nil:
		outcome = p.applyPrepare(entry, command)
	case command.Resolve != nil:
		p.applyResolve(entry, command.Resolve, command.KeepsLaterTimes)
	case command.AddNameFilter != 0:
		p.addNameFilter(command.AddNameFilter)
	case command.DropNameFilters:
		if command.Revoked.GetTerm() == entry.Term {
			p.dropNameFilters(command.Revoked.GetKeys())
			p.releaseWithheldKeys(command.Revoked.GetKeys())
		}
	case command.WithholdKeys:
		p.withholdKeys(entry, command.Revoked)
	case command.WithheldAgeIndex != 0:
		if command.Revoked.GetTerm() == entry.Term {
			p.raiseWithheldAges(command.WithheldAgeIndex, time.Duration(command.WithheldAgeNanoseconds))
		}
	case command.ExpireWithheldIndex != 0:
		p.expireWithheldKeys(command.ExpireWithheldIndex)
	case command.ServedNanoseconds != 0:
		p.sessions.servedTime += time.Duration(command.ServedNanoseconds)
	case command.AgeSessions:
		p.sessions.age()
		p.mutationWatches.removalIndexes, p.readWatches.removalIndexes = nil, nil
		p.tables.ReleaseAbandoned(p.sessions.isExpired)
	default:
		p.forgetDecisions(command.Forget)
	}
	p.updateSeal()
	return outcome, err
}

func (a *Applier) decode(encoded []byte) error {
	a.change = pb.AttributeChange{}
	a.mutation = pb.Mutation{Name: a.mutation.Name[:0], NewName: a.mutation.NewName[:0], Change: &a.change}
	a.credentials = pb.Credentials{Groups: a.credentials.Groups[:0]}
	a.session = pb.Session{}
	a.command = pb.PartitionCommand{Mutation: &a.mutation, Credentials: &a.credentials, Session: &a.session}
	return a.command.UnmarshalVT(encoded)
}

func (a *Applier) applyMutation(p *Partition, entry Entry) Outcome {
	if disposition := p.CheckOwnership(a.mutation.Inode); disposition != Done {
		return Outcome{Disposition: disposition}
	}
	if outcome, isAnswered := p.CheckSession(&a.session); isAnswered {
		if outcome.Disposition == SessionFull && a.command.RenewsFullSession {
			p.sessions.touch(a.session.ClientId, entry.Index)
		}
		return outcome
	}
	outcome := a.executeMutation(p, entry)
	if outcome.Disposition == Done {
		p.sessions.storeResult(&a.session, entry.Index, &outcome.Result)
	}
	return outcome
}

func (a *Applier) executeMutation(p *Partition, entry Entry) Outcome {
	if errno := namespace.ValidateMutation(&a.mutation); errno != 0 {
		return Outcome{Result: namespace.Result{Errno: errno}}
	}
	if a.command.LacksDentrySpace {
		return Outcome{Result: namespace.Result{Errno: syscall.ENOSPC}}
	}
	switch a.mutation.Kind {
	case pb.MutationKind_MUTATION_KIND_CANCEL:
		return Outcome{Result: namespace.Result{Errno: syscall.ECANCELED}}
	case pb.MutationKind_MUTATION_KIND_RENEW_RETAINED:
		return Outcome{}
	case pb.MutationKind_MUTATION_KIND_RELEASE_RETAINED, pb.MutationKind_MUTATION_KIND_ACKNOWLEDGE_DELETED:
		// An unlink is acknowledged before the intent on its inode is resolved, which then retains or queues it.
		if p.locks.isHeld(a.mutation.Inode, nil, lockInodeWrite) {
			return Outcome{Disposition: Locked}
		}
		if a.mutation.Kind == pb.MutationKind_MUTATION_KIND_RELEASE_RETAINED {
			p.tables.ReleaseRetained(a.mutation.Inode, a.session.ClientId)
		} else {
			p.tables.AcknowledgeDeleted(a.mutation.Inode)
		}
		return Outcome{}
	case pb.MutationKind_MUTATION_KIND_LINK:
		// This precedes the plan, which would leave the link of a remote inode to a transaction.
		if a.command.IsMemoryExhausted {
			return Outcome{Result: namespace.Result{Errno: syscall.ENOSPC}}
		}
	}
	if !p.checkMutationCondition(entry, &a.mutation) {
		return Outcome{Result: namespace.Result{IsIndirect: true}}
	}

	planner := &a.planner
	operation := namespace.Operation{Mutation: &a.mutation, Caller: &a.credentials, ClientID: a.session.ClientId, Time: entry.Time, MaxXattrBytes: int(a.command.MaxXattrBytes)}
	operation.TracksContents = a.command.TracksContents
	a.view = p.NewView()
	if namespace.ChangesEntries(a.mutation.Kind) {
		planner.PlanEntryChange(&a.view, operation)
	} else {
		planner.PlanInodeChange(&a.view, operation)
	}
	if a.view.Disposition != Done {
		return Outcome{Disposition: a.view.Disposition}
	}
	if disposition := p.checkPreconditions(planner.Steps); disposition == Redirect {
		return Outcome{Disposition: NeedsTransaction}
	} else if disposition != Done {
		return Outcome{Disposition: disposition}
	}
	// The plan has read the current state, so most mutations need no second look at their dentries.
	if planner.ConcernsDirectory || p.HasNameFilters() && slices.ContainsFunc(planner.Steps, p.changesNameFilter) {
		if outcome := p.checkRevocation(entry, planner.Steps, a.command.Revoked); outcome.Disposition != Done {
			return outcome
		}
	}
	if errno := p.checkGrowth(&a.command, planner.Steps); errno != 0 {
		return Outcome{Result: namespace.Result{Errno: errno}}
	}
	if !p.admitDentries(&a.command, planner.Steps) {
		return Outcome{Result: namespace.Result{Errno: syscall.ENOSPC}}
	}
	if namespace.FindCreation(planner.Steps) != nil {
		if !p.HasNumbers() || p.GetState() == pb.PartitionState_PARTITION_STATE_FULL && !a.command.ExceedSizeLimit {
			return Outcome{Disposition: NeedsTransaction}
		}
		planner.SetNewInode(p.allocateInode())
	}
	p.applySteps(entry, planner.Steps, entry.Time, false)
	return Outcome{Result: planner.Result}
}

// checkSteps tests whether steps may be applied or prepared in entry, and if so drops the name filters that
// they would invalidate.
func (p *Partition) checkSteps(entry Entry, steps []*pb.Step, revoked *pb.Revoked) Outcome {
	if disposition := p.checkPreconditions(steps); disposition != Done {
		return Outcome{Disposition: disposition}
	}
	return p.checkRevocation(entry, steps, revoked)
}

func (p *Partition) checkPreconditions(steps []*pb.Step) Disposition {
	for _, step := range steps {
		switch {
		case step.Kind != pb.StepKind_STEP_KIND_CREATE_INODE && !p.Owns(step.Inode):
			return Redirect
		case p.locks.conflictsWith(step):
			return Locked
		case !p.tables.Check(step):
			return Outdated
		}
	}
	return Done
}

func (p *Partition) checkRevocation(entry Entry, steps []*pb.Step, revoked *pb.Revoked) Outcome {
	// A name can become a directory between propose and apply, and a revocation by the leader of another
	// term says nothing about the grants of this one.
	keys := p.GetLeaseKeys(steps)
	for index, key := range keys {
		// The revoked keys of a batch are usually in the order of its steps.
		if revoked.GetTerm() != entry.Term || !slices.ContainsFunc(revoked.GetKeys()[min(index, len(revoked.GetKeys())):], key.EqualVT) &&
			!slices.ContainsFunc(revoked.GetKeys(), key.EqualVT) {
			return Outcome{Disposition: NeedsRevocation, LeaseKeys: keys}
		}
	}
	p.dropNameFilters(keys)
	p.releaseWithheldKeys(keys)
	return Outcome{}
}

// GetLeaseKeys returns the leasable data that steps would change in the current state.
func (p *Partition) GetLeaseKeys(steps []*pb.Step) (keys []*pb.LeaseKey) {
	for _, step := range steps {
		if key := p.tables.GetLeaseKey(step); key != nil {
			keys = append(keys, key)
		}
		if p.changesNameFilter(step) {
			keys = append(keys, newNameFilterKey(step.Inode))
		}
	}
	return keys
}

func (p *Partition) applySteps(entry Entry, steps []*pb.Step, planTime int64, keepsLaterTimes bool) {
	for _, step := range steps {
		if step.Retainer != 0 {
			p.sessions.touch(step.Retainer, entry.Index)
		}
		if removesName(step) {
			p.recordNameRemoval(step, entry.Index)
		}
		now := planTime
		if keepsLaterTimes {
			now = getLateStepTime(p.tables, step, planTime, entry.Time)
		}
		p.tables.Apply(step, now)
	}
}

func removesName(step *pb.Step) bool {
	return step.Kind == pb.StepKind_STEP_KIND_RELINK_INODE && step.LinkDelta <= 0
}

// getLateStepTime returns a time for step that does not lower the times which were set after planTime. The bound of
// applyTime lets them follow a wall clock that was set back.
func getLateStepTime(tables *namespace.Tables, step *pb.Step, planTime, applyTime int64) int64 {
	// The plan of a new link has checked the times of its inode, and has returned the new ones.
	if step.Kind != pb.StepKind_STEP_KIND_TOUCH_DIRECTORY && !removesName(step) {
		return planTime
	}
	attributes, _ := tables.GetInode(step.Inode)
	return max(planTime, min(attributes.ChangeTime, applyTime))
}
