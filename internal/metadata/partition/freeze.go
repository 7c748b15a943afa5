package partition

import (
	"math"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// MaxFreezeDuration bounds the pause of mutations for a consistent cut, measured by the times of log entries.
	MaxFreezeDuration = 900 * time.Millisecond
	// MaxExtendedFreezeDuration bounds pb.Freeze.DurationNanoseconds, which replaces it in a partition with slow commits.
	MaxExtendedFreezeDuration = 10 * time.Second
)

// isFrozen reports whether entry falls within a freeze, and ends one that has timed out. A wall clock that
// jumps in either direction can only end it early.
func (p *Partition) isFrozen(entry Entry) bool {
	if p.freeze != nil && time.Duration(entry.Time-p.freezeTime).Abs() > p.getFreezeDuration() {
		p.freeze = nil
	}
	return p.freeze != nil
}

// GetRemainingFreeze returns for how long an entry with the time now, or a later one, would fall within the freeze.
func (p *Partition) GetRemainingFreeze(now int64) time.Duration {
	elapsed := time.Duration(now - p.freezeTime)
	if p.freeze == nil || elapsed.Abs() > p.getFreezeDuration() {
		return 0
	}
	return p.getFreezeDuration() - max(elapsed, 0) + 1
}

func (p *Partition) getFreezeDuration() time.Duration {
	return max(MaxFreezeDuration, time.Duration(p.freeze.DurationNanoseconds))
}

// applyFreeze starts or ends a freeze. An end that succeeds proves that nothing changed since the start.
func (p *Partition) applyFreeze(entry Entry, freeze *pb.Freeze) Outcome {
	switch isFrozen := p.isFrozen(entry); {
	case freeze.Index != 0 && (freeze.Index != p.freeze.GetIndex() || freeze.CutId != p.freeze.GetCutId()):
		return Outcome{Disposition: Outdated}
	case freeze.Index != 0:
		p.freeze = nil
		return Outcome{}
	case !isFrozen && freeze.StartsSnapshot && !p.startSnapshot(entry, freeze.CutId):
		return Outcome{Disposition: Outdated}
	case !isFrozen:
		p.freeze, p.freezeTime = &pb.Freeze{CutId: freeze.CutId, Index: entry.Index, DurationNanoseconds: freeze.DurationNanoseconds}, entry.Time
		return Outcome{IsFreezeStart: true, IntentIndex: entry.Index}
	case freeze.CutId == p.freeze.CutId:
		return Outcome{IntentIndex: p.freeze.Index}
	default:
		return Outcome{Disposition: Outdated}
	}
}

// Settle resolves every intent of a partition that was read from a cut, and returns its tables.
// getCommittedIndex returns the index of the intent with which a transaction committed, or zero.
func (p *Partition) Settle(getCommittedIndex func(TransactionKey) uint64) *namespace.Tables {
	for key := range p.intents {
		p.applyResolve(Entry{Index: p.appliedIndex, Time: math.MaxInt64}, &pb.Resolve{Id: key.ID(), CommittedIntentIndex: getCommittedIndex(key)}, true)
	}
	return p.tables
}

// GetAssignment returns the range and the settings, or nil. The caller must not change them.
func (p *Partition) GetAssignment() *pb.PartitionAssignment { return p.assignment }
