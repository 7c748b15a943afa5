package namespace

import (
	"encoding/binary"
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// The sources of a total report at different times, so it can include an increase and lack an earlier decrease. An audit
// finds a lower bound of the true usage at its start: the total of that instant, less every decrease that arrives until the
// partitions below have passed on theirs. Only that bound refuses a mutation, from version 4 on only one that arrived before the start.
// Version 3 commits the start and the end of each audit. Version 4 keeps both in the leader's memory.
//
//	tableQuotaAudits: directory -> quotaAudit of version 3, as uvarints
//
// journal/bugs/moved-file-counts-twice.md has the reasons.

type quotaAudit struct {
	// floor is the total at the start of the latest audit, less the decreases that have arrived since.
	floor Usage
	// confirmed is the floor at the end of the last successful audit, or a later total that was lower.
	confirmed Usage
	flags     uint64
	// startIndex is the log index of the start of the latest audit, and confirmedIndex that of the last successful one.
	startIndex, confirmedIndex uint64
}

const (
	// auditHasRelease means that a decrease has arrived since the start of the latest audit.
	auditHasRelease = 1 << iota
	// auditIsInconclusive means that the last audit has met a decrease or has failed. A mutation then does not wait for another.
	auditIsInconclusive
)

func decodeAudit(encoded []byte) (audit quotaAudit) {
	decodeUvarints(encoded, &audit.floor.Bytes, &audit.floor.InodeCount, &audit.confirmed.Bytes, &audit.confirmed.InodeCount, &audit.flags,
		&audit.startIndex, &audit.confirmedIndex)
	return audit
}

func (t *Tables) getAudit(directory uint64) (audit quotaAudit, found bool) {
	key := encodeNumber(directory)
	encoded := t.getValue(tableQuotaAudits, key[:])
	return decodeAudit(encoded), encoded != nil
}

func (t *Tables) putAudit(directory uint64, audit quotaAudit) {
	key, value := encodeNumber(directory), audit.confirmed.append(audit.floor.append(nil))
	for _, field := range [...]uint64{audit.flags, audit.startIndex, audit.confirmedIndex} {
		value = binary.AppendUvarint(value, field)
	}
	t.putRow(tableQuotaAudits, key[:], value)
}

// StartAudit records the total of directory, from which each decrease is subtracted until EndAudit. It changes no replicated state.
func (t *Tables) StartAudit(directory uint64) Reach {
	floor, reach := t.getUsageAndReach(directory)
	t.auditFloors.Store(directory, &floor)
	return reach
}

// EndAudit returns the lower bound. It finds none if a snapshot has replaced the tables since StartAudit.
func (t *Tables) EndAudit(directory uint64) (bound Usage, found bool) {
	floor, found := t.auditFloors.LoadAndDelete(directory)
	if !found {
		return Usage{}, false
	}
	return *floor.(*Usage), true
}

// releaseFromAudit follows a decrease of the usage of a directory.
func (t *Tables) releaseFromAudit(directory uint64, released Usage) {
	if floor, found := t.auditFloors.Load(directory); found {
		*floor.(*Usage) = floor.(*Usage).subtractSaturating(released)
	}
	if audit, found := t.getAudit(directory); found {
		audit.floor, audit.confirmed = audit.floor.subtractSaturating(released), audit.confirmed.limitTo(t.GetUsage(directory))
		audit.flags |= auditHasRelease
		t.putAudit(directory, audit)
	}
}

// confirmByStoredAudit returns the flags of the limits of one directory that growth is certain to exceed at version 3, and demands
// an audit if that can decide others.
func (t *Tables) confirmByStoredAudit(directory uint64, growth Growth) (confirmedFlags uint32, awaitsAudit bool) {
	flags, isCertain := t.findOwnFlags(directory, growth.Usage)
	if isCertain {
		return flags, false
	}
	audit, _ := t.getAudit(directory)
	// An audit from before the request may lack a removal that its caller has seen.
	if audit.confirmedIndex <= growth.ArrivalIndex {
		growth.Usage = growth.limitTo(MinGrowth.Usage)
	}
	confirmedFlags = findReachedFlags(t.getQuota(directory), audit.confirmed, growth.Usage)
	if awaitsAudit = confirmedFlags != flags && audit.flags&auditIsInconclusive == 0; awaitsAudit {
		t.auditDemands.Store(directory, nil)
	}
	return confirmedFlags, awaitsAudit
}

func (t *Tables) settleAudits(settlement *pb.UsageSettlement, entryIndex uint64) {
	for _, directory := range settlement.DroppedAudits {
		key := encodeNumber(directory)
		t.deleteRow(tableQuotaAudits, key[:])
	}
	for _, directory := range settlement.StartedAudits {
		audit, _ := t.getAudit(directory)
		audit.floor, audit.flags, audit.startIndex = t.GetUsage(directory), audit.flags&^auditHasRelease, entryIndex
		t.putAudit(directory, audit)
	}
	for _, directory := range settlement.FinishedAudits {
		audit, _ := t.getAudit(directory)
		if audit.confirmed, audit.confirmedIndex = audit.floor, audit.startIndex; audit.flags&auditHasRelease != 0 {
			audit.flags = auditHasRelease | auditIsInconclusive
		} else {
			audit.flags = 0
		}
		t.putAudit(directory, audit)
		t.auditDemands.Delete(directory)
	}
	for _, directory := range settlement.FailedAudits {
		audit, _ := t.getAudit(directory)
		audit.flags |= auditIsInconclusive
		t.putAudit(directory, audit)
		t.auditDemands.Delete(directory)
	}
}

// ListAuditWork returns the audits that mutations of version 3 have demanded, or nil. With includesEarlier, the settlement also repeats those whose
// result may be outdated, and drops those of the quotas that are no longer reached.
func (t *Tables) ListAuditWork(includesEarlier bool) *pb.UsageSettlement {
	var started, dropped []uint64
	for directory := range t.auditDemands.Range {
		started = append(started, directory.(uint64))
	}
	if includesEarlier {
		for key, value := range t.listRows(tableQuotaAudits) {
			directory := decodeNumber(key)
			switch _, isDemanded := t.auditDemands.Load(directory); {
			case isDemanded:
			case t.version >= pb.CommandVersion_COMMAND_VERSION_4, findReachedFlags(t.getQuota(directory), t.GetUsage(directory), MinGrowth.Usage) == 0:
				dropped = append(dropped, directory)
			case decodeAudit(value).flags != 0:
				started = append(started, directory)
			}
		}
	}
	if len(started)+len(dropped) == 0 {
		return nil
	}
	return &pb.UsageSettlement{StartedAudits: started, DroppedAudits: dropped}
}

// DescribeFlush returns the reply to a flush that starts now.
func (t *Tables) DescribeFlush() *pb.UsageReply {
	reply := &pb.UsageReply{Sequence: t.usageSequence}
	for key := range t.listRows(tableUsageSenders) {
		reply.HighestSender = decodeNumber(key)
	}
	return reply
}

// TraceSources returns the sources in other partitions through which a report from within reach may have come to directories. It
// reads at most limit sources.
func (t *Tables) TraceSources(owned Range, directories []uint64, reach Reach, limit int) *pb.UsageReply {
	reply := new(pb.UsageReply)
	for pending := slices.Clone(directories); len(pending) > 0; pending = pending[1:] {
		if t.getUsageRow(pending[0]).reach.partitionMask&reach.partitionMask == 0 {
			continue
		}
		var cursor btree.Cursor
		key := encodeNumber(pending[0])
		for cursor.Seek(t.trees[tableUsageSources], key[:]); isAtPrefix(&cursor, key[:]); cursor.Next() {
			if limit--; limit < 0 {
				return &pb.UsageReply{IsIncomplete: true}
			}
			switch source := decodeNumber(cursor.Key()[numberSize:]); {
			case source&partitionSourceBit != 0:
				reply.SourcePartitions = append(reply.SourcePartitions, source&^partitionSourceBit)
			case owned.Contains(source):
				pending = append(pending, source)
			default:
				reply.SourceDirectories = append(reply.SourceDirectories, source)
			}
		}
	}
	return reply
}

// GetReach returns the paths on which a decrease can be on its way to any of these directories.
func (t *Tables) GetReach(directories []uint64) (reach Reach) {
	for _, directory := range directories {
		reach = reach.merge(t.getUsageRow(directory).reach)
	}
	return reach
}
