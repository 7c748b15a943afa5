package partition

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// TransactionKey is a pb.TransactionID as a comparable value.
type TransactionKey struct{ Coordinator, Term, Counter uint64 }

// GetTransactionKey converts an id.
func GetTransactionKey(id *pb.TransactionID) TransactionKey {
	return TransactionKey{id.GetCoordinator(), id.GetTerm(), id.GetCounter()}
}

// ID converts the key back.
func (k TransactionKey) ID() *pb.TransactionID {
	return &pb.TransactionID{Coordinator: k.Coordinator, Term: k.Term, Counter: k.Counter}
}

func (k TransactionKey) compare(other TransactionKey) int {
	return cmp.Or(cmp.Compare(k.Coordinator, other.Coordinator), cmp.Compare(k.Term, other.Term), cmp.Compare(k.Counter, other.Counter))
}

// Intents iterates over the unresolved intents, which are immutable.
func (p *Partition) Intents() iter.Seq2[TransactionKey, *pb.Intent] { return maps.All(p.intents) }

// HasIntent reports whether a transaction has an unresolved intent.
func (p *Partition) HasIntent(key TransactionKey) bool { return p.intents[key] != nil }

// Decisions iterates over the committed transactions that some participant may not have resolved.
func (p *Partition) Decisions() iter.Seq2[TransactionKey, []*pb.Participant] {
	return maps.All(p.decisions)
}

// GetDecision returns the participants of a committed transaction, or nil.
func (p *Partition) GetDecision(key TransactionKey) []*pb.Participant { return p.decisions[key] }

// HasTransactions reports whether the partition has an intent or a decision.
func (p *Partition) HasTransactions() bool { return len(p.intents)+len(p.decisions) > 0 }

// GetPriorityTime returns the time by which the earlier of two conflicting transactions is chosen.
func GetPriorityTime(prepare *pb.Prepare) int64 {
	return cmp.Or(prepare.FirstAttemptTime, prepare.Time)
}

// FindOldestConflict returns the prepare with the lowest GetPriorityTime whose intent conflicts with steps, or nil.
func (p *Partition) FindOldestConflict(steps []*pb.Step) (oldest *pb.Prepare) {
	var locks lockTable
	locks.adjust(steps, 1)
	for _, intent := range p.intents {
		if (oldest == nil || GetPriorityTime(intent.Prepare) < GetPriorityTime(oldest)) && slices.ContainsFunc(intent.Prepare.Steps, locks.conflictsWith) {
			oldest = intent.Prepare
		}
	}
	return oldest
}

// HasPendingDeletion reports whether an intent with an index up to maxIndex may add to the trash or to the queue of deleted inodes.
func (p *Partition) HasPendingDeletion(maxIndex uint64) bool {
	for _, intent := range p.intents {
		for _, step := range intent.Prepare.Steps {
			if intent.Index <= maxIndex && step.Kind == pb.StepKind_STEP_KIND_RELINK_INODE && step.LinkDelta < 0 && step.Retainer == 0 {
				if attributes, _ := p.tables.GetInode(step.Inode); attributes.LinkCount == uint32(-step.LinkDelta) {
					return true
				}
			}
		}
	}
	return false
}

func (p *Partition) applyPrepare(entry Entry, command *pb.PartitionCommand) Outcome {
	prepare := command.Prepare
	intent := p.intents[GetTransactionKey(prepare.Id)]
	if intent == nil {
		if p.assignment == nil {
			return Outcome{Disposition: NoRange}
		}
		if outcome := p.checkSteps(entry, prepare.Steps, command); outcome.Disposition != Done {
			return outcome
		}
		if namespace.FindCreation(prepare.Steps) != nil && p.checkGrowth(command, prepare.Steps) != 0 || !p.admitDentries(command, prepare.Steps) {
			return Outcome{Disposition: NotOpen}
		}
		if disposition := p.allocateInodes(entry, command); disposition != Done {
			return Outcome{Disposition: disposition}
		}
		intent = &pb.Intent{Prepare: prepare, Index: entry.Index}
		p.addIntent(intent)
		for _, step := range prepare.Steps {
			p.tables.ObserveEdgeChange(step)
		}
	}
	return Outcome{IntentIndex: intent.Index, Result: namespace.Result{Inode: namespace.FindCreation(intent.Prepare.Steps).GetInode()}}
}

// allocateInodes numbers the new inodes of a prepare consecutively, unless the partition does not take them all.
func (p *Partition) allocateInodes(entry Entry, command *pb.PartitionCommand) Disposition {
	prepare := command.Prepare
	var creations []*pb.Step
	for _, step := range prepare.Steps {
		if step.Kind == pb.StepKind_STEP_KIND_CREATE_INODE {
			creations = append(creations, step)
		}
	}
	switch {
	case len(creations) == 0 && p.IsOverQuota() && countCreations(prepare.Steps) > 0:
		return Outdated // No other partition can take a restore, whose next fetch gives EDQUOT.
	case len(creations) == 0:
		return p.checkGrant(prepare.Steps)
	case !p.HasNumbers() || p.GetState() != pb.PartitionState_PARTITION_STATE_OPEN && !prepare.ExceedSizeLimit:
		return NotOpen
	case p.nextInode+uint64(len(creations)) > p.assignment.GetAllocationLimit():
		return Outdated // Single mutations can still use the remaining numbers.
	}
	if disposition := p.checkGrant(prepare.Steps); disposition == NeedsGrant {
		return NotOpen
	} else if disposition != Done {
		return disposition
	}
	for _, step := range creations {
		step.Inode = p.allocateInode(entry, command)
	}
	return Done
}

func (p *Partition) addIntent(intent *pb.Intent) {
	putInMap(&p.intents, GetTransactionKey(intent.GetPrepare().GetId()), intent)
	p.locks.adjust(intent.GetPrepare().GetSteps(), 1)
	p.grantUsage.preparedCount += countCreations(intent.GetPrepare().GetSteps())
}

// applyResolve ends an intent. One whose index is not the committed one comes from a duplicate of the
// prepare that arrived after the transaction had been resolved, and is discarded.
func (p *Partition) applyResolve(entry Entry, resolve *pb.Resolve, keepsLaterTimes bool) {
	key := GetTransactionKey(resolve.Id)
	intent := p.intents[key]
	if intent == nil {
		return
	}
	deleteFromMap(&p.intents, key)
	p.locks.adjust(intent.Prepare.Steps, -1)
	p.grantUsage.preparedCount -= countCreations(intent.Prepare.Steps)
	if intent.Index == resolve.CommittedIntentIndex {
		p.applySteps(entry, intent.Prepare.Steps, intent.Prepare.Time, keepsLaterTimes)
	}
}

func (p *Partition) applyDecision(entry Entry, command *pb.PartitionCommand) (Outcome, error) {
	decision := command.Decision
	result, err := namespace.DecodeResult(decision.Result)
	if err != nil {
		return Outcome{}, fmt.Errorf("decode the result of a decision in entry %d: %w", entry.Index, err)
	}
	if outcome, isAnswered := p.CheckSession(command.Session); isAnswered {
		return outcome, nil
	}
	batchedResults := make([]namespace.Result, len(decision.BatchedResults))
	for index, batched := range decision.BatchedResults {
		if batchedResults[index], err = namespace.DecodeResult(batched.Result); err != nil || batched.Session == nil {
			return Outcome{}, fmt.Errorf("batched result %d of a decision in entry %d is malformed", index, entry.Index)
		}
		if _, isAnswered := p.CheckSession(batched.Session); isAnswered {
			return Outcome{Disposition: Outdated}, nil
		}
	}
	// The leader of a later term may already have told a participant that the transaction aborted.
	if decision.Id.GetTerm() != entry.Term || !isCheckedInTerm(command, entry) {
		return Outcome{Disposition: Outdated}, nil
	}
	if outcome := p.checkSteps(entry, decision.Steps, command); outcome.Disposition != Done {
		return outcome, nil
	}
	if !p.admitDentries(command, decision.Steps) {
		return Outcome{Disposition: NotOpen}, nil
	}
	p.applySteps(entry, decision.Steps, decision.Time, getRules(command).keepsLaterTimes)
	p.sessions.storeResult(command.Session, entry.Index, &result)
	for index, batched := range decision.BatchedResults {
		p.sessions.storeResult(batched.Session, entry.Index, &batchedResults[index])
	}
	putInMap(&p.decisions, GetTransactionKey(decision.Id), decision.Participants)
	return Outcome{Result: result, IsCommitted: true}, nil
}

func (p *Partition) forgetDecisions(ids []*pb.TransactionID) {
	for _, id := range ids {
		deleteFromMap(&p.decisions, GetTransactionKey(id))
	}
}
