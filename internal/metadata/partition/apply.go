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
	// NeedsRelease means that the command changes the edges in Outcome.LeaseKeys, of which other partitions may hold copies.
	NeedsRelease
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
	// NeedsGrant means that the partition has used its share of the inode quota, of which others may have some left.
	NeedsGrant
	// Fenced means that a host was blocked after the leader checked that of the client, so the check must be repeated.
	Fenced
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
	// IsFrozen reports that a freeze is the reason for Locked.
	IsFrozen bool
	// QuotaWait is View.QuotaWait.
	QuotaWait *QuotaWait
	// IntentIndex is the log index of an intent or of a freeze.
	IntentIndex uint64
	LeaseKeys   []*pb.LeaseKey
	// EdgeGrants is parallel to the edges of a registration.
	EdgeGrants []*pb.EdgeGrant
	// DisputedClaims is pb.UsageReply.DisputedClaims.
	DisputedClaims []*pb.UsageClaim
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
	return a.applyDecoded(p, entry)
}

func (a *Applier) applyDecoded(p *Partition, entry Entry) (outcome Outcome, err error) {
	p.tables.SetWriting(true)
	defer p.tables.SetWriting(false)
	command := &a.command
	if command.Version == pb.CommandVersion_COMMAND_VERSION_LEGACY {
		command.Kind = inferKind(command)
	} else if command.Version > p.version {
		p.version = command.Version
		p.tables.SetVersion(p.version)
		p.tables.EnableExtents()
		p.nameFilters, p.withheldKeys, p.withheldAges = nil, nil, nil // Every lease has ended.
	}
	if command.QuotaThreshold != 0 {
		p.quotaThreshold = command.QuotaThreshold
	}
	switch command.Kind {
	case pb.CommandKind_COMMAND_KIND_FREEZE:
		outcome = p.applyFreeze(entry, command.Freeze)
	case pb.CommandKind_COMMAND_KIND_ASSIGNMENT:
		p.applyAssignment(entry, command)
	case pb.CommandKind_COMMAND_KIND_LOAD:
		if outcome.Disposition = Fenced; !p.isFenced(command.Session) {
			outcome = p.applyLoad(command.Load, getRandom(entry, command))
		}
	case pb.CommandKind_COMMAND_KIND_REGISTER_EDGES:
		outcome = p.applyRegistration(entry, command)
	case pb.CommandKind_COMMAND_KIND_RELEASE_EDGES:
		p.applyRelease(command.Release)
	default:
		outcome, err = a.applyUnlessFrozen(p, entry)
	}
	p.updateSeal()
	return outcome, err
}

func (a *Applier) applyUnlessFrozen(p *Partition, entry Entry) (outcome Outcome, err error) {
	if p.isFrozen(entry) {
		return Outcome{Disposition: Locked, IsFrozen: true}, nil
	}
	switch command := &a.command; command.Kind {
	case pb.CommandKind_COMMAND_KIND_MUTATION:
		outcome = a.applyMutation(p, entry)
	case pb.CommandKind_COMMAND_KIND_DECISION:
		outcome, err = p.applyDecision(entry, command)
	case pb.CommandKind_COMMAND_KIND_PREPARE:
		outcome = p.applyPrepare(entry, command)
	case pb.CommandKind_COMMAND_KIND_RESOLVE:
		p.applyResolve(entry, command.Resolve, getRules(command).keepsLaterTimes)
	case pb.CommandKind_COMMAND_KIND_FORGET:
		p.forgetDecisions(command.Forget)
	case pb.CommandKind_COMMAND_KIND_CHANGE_LEASES:
		p.applyLeaseChange(entry, command)
	case pb.CommandKind_COMMAND_KIND_ADD_SERVED_TIME:
		p.sessions.servedTime += time.Duration(command.ServedNanoseconds)
	case pb.CommandKind_COMMAND_KIND_AGE_SESSIONS:
		p.sessions.age()
		p.mutationWatches.removalIndexes, p.readWatches.removalIndexes = nil, nil
		p.tables.AdvanceRemovalEpoch()
		p.agePendingSnapshots()
		p.tables.ReleaseAbandoned(p.isAbandoned)
	case pb.CommandKind_COMMAND_KIND_USAGE:
		outcome = p.applyUsage(entry, command)
	case pb.CommandKind_COMMAND_KIND_AGE_TRASH:
		p.tables.AgeTrash(time.Duration(command.ServedNanoseconds))
	case pb.CommandKind_COMMAND_KIND_DELETE_EXPIRED_INODES:
		p.tables.ExpireTrash(p.getTrashExpiry(command.PurgedTrashSequence), expiredRowsPerCommand)
		p.tables.DeleteExpiredInodes(expiredRowsPerCommand)
		p.tables.MergeDeletedSnapshot(expiredRowsPerCommand)
	default:
		err = fmt.Errorf("a command of entry %d has version %d and no kind", entry.Index, command.Version)
	}
	return outcome, err
}

// NewOperation returns the mutation of command with its context. now is in nanoseconds since the Unix epoch.
func NewOperation(command *pb.PartitionCommand, now int64) namespace.Operation {
	return namespace.Operation{
		Mutation: command.Mutation, Caller: command.Credentials, ClientID: command.Session.GetClientId(), Time: now,
		Rules: getRules(command).Rules, Version: command.Version, Random: command.Random, RefusedGrowth: command.RefusedGrowth,
	}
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
		if outcome.Disposition == SessionFull && getRules(&a.command).renewsFullSession {
			p.sessions.touch(a.session.ClientId, entry.Index)
		}
		return outcome
	}
	if !isCheckedInTerm(&a.command, entry) {
		return Outcome{Disposition: Outdated}
	}
	outcome := a.executeMutation(p, entry)
	if outcome.Disposition == Done {
		p.sessions.storeResult(&a.session, entry.Index, &outcome.Result)
	}
	return outcome
}

// isCheckedInTerm is false if the edges of the command's path were checked in another term, whose copies are not fenced.
func isCheckedInTerm(command *pb.PartitionCommand, entry Entry) bool {
	return command.CheckedTerm == 0 || command.CheckedTerm == entry.Term
}

func (a *Applier) executeMutation(p *Partition, entry Entry) Outcome {
	if errno := namespace.ValidateMutation(&a.mutation); errno != 0 {
		return Outcome{Result: namespace.Result{Errno: errno}}
	}
	if a.command.LacksDentrySpace {
		return Outcome{Result: namespace.Result{Errno: syscall.ENOSPC}}
	}
	if !p.HasGenerations(&a.mutation) {
		return Outcome{Result: namespace.Result{Errno: syscall.ESTALE}}
	}
	if p.version < pb.CommandVersion_COMMAND_VERSION_3 && a.mutation.Kind >= pb.MutationKind_MUTATION_KIND_CHANGE_EXTENTS {
		return Outcome{Result: namespace.Result{Errno: syscall.EOPNOTSUPP}}
	}
	operation := NewOperation(&a.command, entry.Time)
	operation.Version, operation.Random = p.version, getRandom(entry, &a.command)
	switch a.mutation.Kind {
	case pb.MutationKind_MUTATION_KIND_CANCEL:
		return Outcome{Result: namespace.Result{Errno: syscall.ECANCELED}}
	case pb.MutationKind_MUTATION_KIND_CONTROL_CONTENTS:
		return Outcome{Result: namespace.Result{Errno: p.tables.ControlContents(operation)}}
	case pb.MutationKind_MUTATION_KIND_CONTROL_SNAPSHOT:
		return Outcome{Result: namespace.Result{Errno: p.controlSnapshot(operation)}}
	case pb.MutationKind_MUTATION_KIND_SET_LOCKS:
		return Outcome{Result: namespace.Result{Errno: p.tables.SetLocks(operation)}}
	case pb.MutationKind_MUTATION_KIND_CHANGE_EXTENTS, pb.MutationKind_MUTATION_KIND_SET_ATTRIBUTES:
		if len(a.mutation.Name) == 0 && p.tables.HasRevokedLocks(a.mutation.Inode, a.session.ClientId) {
			return Outcome{Result: namespace.Result{Errno: syscall.EKEYREVOKED}}
		}
	case pb.MutationKind_MUTATION_KIND_SET_QUOTA:
		return p.applyQuotaChange(operation)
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
	return a.planAndApply(p, entry, operation)
}

func (a *Applier) planAndApply(p *Partition, entry Entry, operation namespace.Operation) Outcome {
	planner := &a.planner
	a.view = p.NewView()
	if namespace.ChangesEntries(a.mutation.Kind) {
		planner.PlanEntryChange(&a.view, operation)
	} else {
		planner.PlanInodeChange(&a.view, operation)
	}
	if a.view.Disposition != Done {
		return Outcome{Disposition: a.view.Disposition, QuotaWait: a.view.QuotaWait}
	}
	if disposition := p.checkPreconditions(planner.Steps); disposition == Redirect {
		return Outcome{Disposition: NeedsTransaction}
	} else if disposition != Done {
		return Outcome{Disposition: disposition}
	}
	if keys := p.FindHeldEdges(planner.Steps, a.command.RecoveryCount); keys != nil {
		return Outcome{Disposition: NeedsRelease, LeaseKeys: keys}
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
	isCreation := namespace.FindCreation(planner.Steps) != nil
	if isCreation && (!p.HasNumbers() || p.GetState() == pb.PartitionState_PARTITION_STATE_FULL && !a.command.ExceedSizeLimit) {
		return Outcome{Disposition: NeedsTransaction}
	}
	if p.checkGrant(planner.Steps) != Done {
		return Outcome{Disposition: NeedsGrant}
	}
	if isCreation {
		planner.SetNewInode(p.allocateInode(entry, &a.command))
	}
	result := planner.Result
	returnsContents := result.Inode != 0 && p.version >= pb.CommandVersion_COMMAND_VERSION_3 && namespace.ReturnsContents(&a.mutation)
	var previousVersion uint64
	if returnsContents {
		previousVersion = p.tables.DescribeContents(result.Inode).Version
	}
	p.applySteps(entry, planner.Steps, entry.Time, false)
	if returnsContents {
		result.Contents = p.describeContents(result.Inode)
		result.Contents.PreviousVersion = previousVersion
	}
	return Outcome{Result: result}
}

// checkSteps tests whether steps may be applied or prepared in entry, and if so drops the name filters that
// they would invalidate.
func (p *Partition) checkSteps(entry Entry, steps []*pb.Step, command *pb.PartitionCommand) Outcome {
	if disposition := p.checkPreconditions(steps); disposition != Done {
		return Outcome{Disposition: disposition}
	}
	if keys := p.FindHeldEdges(steps, command.RecoveryCount); keys != nil {
		return Outcome{Disposition: NeedsRelease, LeaseKeys: keys}
	}
	return p.checkRevocation(entry, steps, command.Revoked)
}

func (p *Partition) checkPreconditions(steps []*pb.Step) Disposition {
	for _, step := range steps {
		switch {
		case step.Kind != pb.StepKind_STEP_KIND_CREATE_INODE && !p.Owns(step.Inode):
			return Redirect
		case p.locks.conflictsWith(step):
			return Locked
		case !p.tables.Check(step) || step.TrashSequence != 0 && p.isRestoreOutdated(step):
			return Outdated
		}
	}
	return Done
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
