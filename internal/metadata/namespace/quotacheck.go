package namespace

import (
	"encoding/binary"

	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// What a reply has said about the quotas in other partitions can lack a later removal, move or new limit. So a mutation that it
// would refuse waits for a check: the leader asks the partitions above, which audit their quotas, and commits the result.
// journal/quota-refusals.md has the reasons.

// quotaState is stored as one byte of flags, and as uvarints that are omitted if both are zero.
type quotaState struct {
	flags uint32
	// byteLimit, with flagHasByteLimit, bounds the local files of a directory of another partition.
	byteLimit uint64
	// checkedIndex, unless it is zero, was applied before the start of the check that has given the state.
	checkedIndex uint64
}

func (t *Tables) getQuotaState(directory uint64) (state quotaState) {
	key := encodeNumber(directory)
	if value := t.getValue(tableReachedQuotas, key[:]); len(value) > 0 {
		state.flags = uint32(value[0])
		decodeUvarints(value[1:], &state.byteLimit, &state.checkedIndex)
	}
	return state
}

func (t *Tables) setQuotaState(directory uint64, state quotaState) {
	key, value := encodeNumber(directory), []byte{byte(state.flags)}
	if state.byteLimit|state.checkedIndex != 0 {
		value = binary.AppendUvarint(binary.AppendUvarint(value, state.byteLimit), state.checkedIndex)
	}
	t.writeRow(tableReachedQuotas, key[:], rowValue{value, state.flags != 0})
	if state.flags == 0 || state.checkedIndex != 0 {
		t.checkDemands.Delete(directory)
	}
}

// checkQuotaState applies the stored state of one directory to growth, and demands a check if it is too old for a refusal.
func (t *Tables) checkQuotaState(directory uint64, growth Growth) (isRefused, awaitsCheck bool) {
	state := t.getQuotaState(directory)
	isRefused = growth.isRefusedBy(state.flags)
	if t.version < pb.CommandVersion_COMMAND_VERSION_4 {
		return isRefused, false
	}
	if state.flags&flagHasByteLimit != 0 && t.GetUsage(directory).addSaturating(growth.Usage).Bytes > state.byteLimit {
		isRefused = true
	}
	if !isRefused || state.checkedIndex > growth.arrivalIndex {
		return isRefused, false
	}
	t.checkDemands.Store(directory, nil)
	return false, true
}

// ListCheckDemands returns the directories whose checks mutations wait for.
func (t *Tables) ListCheckDemands() []uint64 { return listDemands(&t.checkDemands) }

// DropCheckDemand follows a failed check. A mutation that still waits demands the next one.
func (t *Tables) DropCheckDemand(directory uint64) { t.checkDemands.Delete(directory) }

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

// AnswerCheck evaluates the partition's own quotas at and above directory for the partition that starts at sender. With
// awaitsAudit, the caller must ask again.
func (t *Tables) AnswerCheck(owned Range, directory, sender, arrivalIndex uint64) (result CheckResult, awaitsAudit bool) {
	growth, hasStoredState := Growth{MinGrowth.Usage, arrivalIndex}, false
	for ancestor := range t.listAncestors(directory) {
		flags, isUncertain := t.findOwnFlags(ancestor, growth)
		result.Flags, awaitsAudit = result.Flags|flags, awaitsAudit || isUncertain
		if hasStoredState = hasStoredState || t.getQuotaState(ancestor).flags != 0; hasStoredState && !owned.Contains(ancestor) {
			result.Next = ancestor
		}
	}
	if _, found := t.FindByteLimit(directory, sender); found {
		audit, _ := t.getAudit(directory)
		if audit.confirmedIndex <= arrivalIndex {
			t.auditDemands.Store(directory, nil)
			awaitsAudit = true
		}
		result.Flags, result.ByteLimit = result.Flags|flagHasByteLimit, t.getByteLimit(directory, sender, audit.confirmed)
	}
	return result, awaitsAudit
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

// ListLimitedDirectories returns the directories with a limit of bytes that have files in other partitions, by the start of those.
func (t *Tables) ListLimitedDirectories() map[uint64][]uint64 {
	directories := map[uint64][]uint64{}
	for key, quota := range t.listRows(tableQuotas) {
		if decodeUsage(quota).Bytes == 0 {
			continue
		}
		var cursor btree.Cursor
		first := encodePair(decodeNumber(key), partitionSourceBit)
		for cursor.Seek(t.trees[tableUsageSources], first[:]); isAtPrefix(&cursor, key); cursor.Next() {
			start := decodeNumber(cursor.Key()[numberSize:]) &^ partitionSourceBit
			directories[start] = append(directories[start], decodeNumber(key))
		}
	}
	return directories
}

// BuildByteLimits returns a state for each of directories that has local files and no limit yet. Its limit of zero makes a growth
// wait for a check, until the reply to the next query has corrected it.
func (t *Tables) BuildByteLimits(directories []uint64) (states []*pb.QuotaFlags) {
	for _, directory := range directories {
		if flags := t.getQuotaState(directory).flags; flags&flagHasByteLimit == 0 && t.GetUsage(directory) != (Usage{}) {
			states = append(states, &pb.QuotaFlags{Directory: directory, Flags: flags | flagHasByteLimit})
		}
	}
	return states
}
