package namespace

import (
	"encoding/binary"

	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// A total can lack a decrease, and what a reply has said about the quotas in other partitions can lack a later removal, move or new
// limit. So from version 4 on, both only admit. A mutation that they would refuse waits until the leader has audited the total, or
// has checked the partitions above. The leader then attaches the refusal to the mutation. journal/quota-refusals.md has the reasons.

// quotaState is stored as one byte of flags, and byteLimit as a uvarint unless it is zero.
type quotaState struct {
	flags uint32
	// byteLimit, with flagHasByteLimit, bounds the local files of a directory of another partition.
	byteLimit uint64
}

func (t *Tables) getQuotaState(directory uint64) (state quotaState) {
	key := encodeNumber(directory)
	if value := t.getValue(tableReachedQuotas, key[:]); len(value) > 0 {
		state.flags = uint32(value[0])
		decodeUvarints(value[1:], &state.byteLimit)
	}
	return state
}

func (t *Tables) setQuotaState(directory uint64, state quotaState) {
	key, value := encodeNumber(directory), []byte{byte(state.flags)}
	if state.byteLimit != 0 {
		value = binary.AppendUvarint(value, state.byteLimit)
	}
	t.writeRow(tableReachedQuotas, key[:], rowValue{value, state.flags != 0})
}

// HasQuotaState reports whether storing state would change nothing.
func (t *Tables) HasQuotaState(state *pb.QuotaFlags) bool {
	return t.getQuotaState(state.Directory) == quotaState{state.Flags, state.ByteLimit}
}

func (t *Tables) isRefusedByState(directory uint64, growth Usage, state quotaState) bool {
	return growth.isRefusedBy(state.flags) || state.flags&flagHasByteLimit != 0 && t.GetUsage(directory).addSaturating(growth).Bytes > state.byteLimit
}

// Finding is the result of an audit or of a check.
type Finding struct {
	// Bound is that of an audit, and State that of a check.
	Bound Usage
	State *pb.QuotaFlags
}

// Findings return the results for a directory that have started after a call arrived, or nil. The zero value has none.
type Findings struct {
	GetAudit, GetCheck func(directory uint64) *Finding
}

// Decision is the state of a call that would add something. It is admitted if it is neither refused nor pending.
type Decision struct {
	IsRefused bool
	// Audits and Checks have the directories for which the call needs a further one.
	Audits, Checks []uint64
}

// IsPending reports whether the call has to wait.
func (d *Decision) IsPending() bool { return !d.IsRefused && len(d.Audits)+len(d.Checks) > 0 }

func getFinding(get func(uint64) *Finding, directory uint64) *Finding {
	if get == nil {
		return nil
	}
	return get(directory)
}

// confirmOwnFlags returns the flags of the limits of one directory that growth is certain to exceed.
func (t *Tables) confirmOwnFlags(directory uint64, growth Usage, findings Findings) (confirmedFlags uint32, needsAudit bool) {
	flags, isCertain := t.findOwnFlags(directory, growth)
	if isCertain {
		return flags, false
	}
	if audit := getFinding(findings.GetAudit, directory); audit != nil {
		confirmedFlags = flags & findReachedFlags(t.getQuota(directory), audit.Bound, growth)
	}
	return confirmedFlags, confirmedFlags != flags
}

// DecideGrowth applies the quotas at and above directory to growth.
func (t *Tables) DecideGrowth(directory uint64, growth Usage, findings Findings) (decision Decision) {
	for ancestor := range t.ListAncestors(directory) {
		flags, needsAudit := t.confirmOwnFlags(ancestor, growth, findings)
		if flags != 0 {
			return Decision{IsRefused: true}
		}
		if needsAudit {
			decision.Audits = append(decision.Audits, ancestor)
		}
		if !t.isRefusedByState(ancestor, growth, t.getQuotaState(ancestor)) {
			continue
		}
		if check := getFinding(findings.GetCheck, ancestor); check != nil && t.isRefusedByState(ancestor, growth, quotaState{check.State.Flags, check.State.ByteLimit}) {
			return Decision{IsRefused: true}
		}
		decision.Checks = append(decision.Checks, ancestor)
	}
	return decision
}

// FindCheckStart returns the directory that a check of directory asks about first, or zero.
func (t *Tables) FindCheckStart(owned Range, directory uint64) uint64 {
	if first := t.buildReport(owned, directory, 0).directory; !owned.Contains(first) {
		return first
	}
	return 0
}

// CheckResult is the answer of one partition to a check.
type CheckResult struct {
	// Flags and ByteLimit are those of pb.QuotaFlags.
	Flags     uint32
	ByteLimit uint64
	// Next is pb.UsageReply.NextDirectory.
	Next uint64
}

// AnswerCheck evaluates the partition's own quotas at and above directory for the partition that starts at sender. The caller must
// ask again after an audit of each of audits.
func (t *Tables) AnswerCheck(owned Range, directory, sender uint64, findings Findings) (result CheckResult, audits []uint64) {
	hasStoredState := false
	for ancestor := range t.ListAncestors(directory) {
		flags, needsAudit := t.confirmOwnFlags(ancestor, MinGrowth.Usage, findings)
		if result.Flags |= flags; needsAudit {
			audits = append(audits, ancestor)
		}
		if hasStoredState = hasStoredState || t.getQuotaState(ancestor).flags != 0; hasStoredState && !owned.Contains(ancestor) {
			result.Next = ancestor
		}
	}
	if _, found := t.FindByteLimit(directory, sender); found {
		audit := findings.GetAudit(directory)
		if audit == nil {
			return result, append(audits, directory)
		}
		result.Flags, result.ByteLimit = result.Flags|flagHasByteLimit, t.getByteLimit(directory, sender, audit.Bound.limitTo(t.GetUsage(directory)))
	}
	return result, audits
}

// FindByteLimit returns the bytes that the files of directory may have in the partition that starts at sender, by the totals.
func (t *Tables) FindByteLimit(directory, sender uint64) (byteLimit uint64, found bool) {
	key := encodePair(directory, partitionSourceBit|sender)
	if t.getQuota(directory).Bytes == 0 || t.getValue(tableUsageSources, key[:]) == nil {
		return 0, false
	}
	return t.getByteLimit(directory, sender, t.GetUsage(directory)), true
}

func (t *Tables) getByteLimit(directory, sender uint64, total Usage) uint64 {
	key := encodePair(directory, partitionSourceBit|sender)
	return t.getQuota(directory).subtractSaturating(total.subtractSaturating(decodeUsage(t.getValue(tableUsageSources, key[:])))).Bytes
}

// ListByteLimits returns what FindByteLimit finds, by the start of the partition.
func (t *Tables) ListByteLimits() map[uint64][]*pb.QuotaFlags {
	limits := map[uint64][]*pb.QuotaFlags{}
	for key, quota := range t.listRows(tableQuotas) {
		if decodeUsage(quota).Bytes == 0 {
			continue
		}
		var cursor btree.Cursor
		directory := decodeNumber(key)
		first := encodePair(directory, partitionSourceBit)
		for cursor.Seek(t.trees[tableUsageSources], first[:]); isAtPrefix(&cursor, key); cursor.Next() {
			start := decodeNumber(cursor.Key()[numberSize:]) &^ partitionSourceBit
			limits[start] = append(limits[start], &pb.QuotaFlags{Directory: directory, ByteLimit: t.getByteLimit(directory, start, t.GetUsage(directory))})
		}
	}
	return limits
}

// BuildByteLimits returns a state for each of limits whose directory has local files and no limit yet. Replies keep it current.
func (t *Tables) BuildByteLimits(limits []*pb.QuotaFlags) (states []*pb.QuotaFlags) {
	for _, limit := range limits {
		if flags := t.getQuotaState(limit.Directory).flags; flags&flagHasByteLimit == 0 && t.GetUsage(limit.Directory) != (Usage{}) {
			states = append(states, &pb.QuotaFlags{Directory: limit.Directory, Flags: flags | flagHasByteLimit, ByteLimit: limit.ByteLimit})
		}
	}
	return states
}
