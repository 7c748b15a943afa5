package partition

import (
	"bytes"
	"iter"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// The leader of another partition may check paths against copies of this partition's edges. While it has a usable
// copy, this partition has its record, and the edge is unchanged: a command that would change it has no effect until
// the record is released.

// maxEdgeRecords bounds the edge records of one partition. It is part of the log's semantics.
const maxEdgeRecords = 1 << 20

func (p *Partition) applyRegistration(entry Entry, command *pb.PartitionCommand) (outcome Outcome) {
	for _, edge := range command.Registration.GetEdges() {
		grant := &pb.EdgeGrant{Verdict: pb.EdgeVerdict_EDGE_VERDICT_UNAVAILABLE}
		if !command.IsMemoryExhausted {
			grant = p.PlanEdgeGrant(edge)
		}
		if grant.Verdict == pb.EdgeVerdict_EDGE_VERDICT_GRANTED {
			// The new index keeps the release of an earlier revocation from deleting the record.
			p.tables.PutEdgeRecord(&pb.EdgeRecord{Parent: edge.Parent, Name: edge.Name, Holder: command.Registration.Holder, Index: entry.Index})
		}
		outcome.EdgeGrants = append(outcome.EdgeGrants, grant)
	}
	return outcome
}

// PlanEdgeGrant returns the answer that the registration of edge would get now.
func (p *Partition) PlanEdgeGrant(edge *pb.Edge) *pb.EdgeGrant {
	if p.CheckOwnership(edge.Parent) != Done || p.assignment.UncheckedRecoveryVersion != 0 || p.tables.EdgeRecordCount() >= maxEdgeRecords {
		return &pb.EdgeGrant{Verdict: pb.EdgeVerdict_EDGE_VERDICT_UNAVAILABLE}
	}
	if p.locks.isHeld(edge.Parent, edge.Name, lockDentryWrite) {
		return &pb.EdgeGrant{Verdict: pb.EdgeVerdict_EDGE_VERDICT_LOCKED}
	}
	childType := p.tables.FindEdge(edge)
	parent, found := p.tables.GetInode(edge.Parent)
	if childType == 0 || !found {
		return &pb.EdgeGrant{Verdict: pb.EdgeVerdict_EDGE_VERDICT_MISMATCH}
	}
	grant := &pb.EdgeGrant{
		Verdict: pb.EdgeVerdict_EDGE_VERDICT_GRANTED, ParentMode: parent.Mode, ParentUid: parent.UID, ParentGid: parent.GID, ChildType: uint32(childType),
	}
	if parent.ACLID != 0 {
		grant.ParentAttributes = parent.AppendWithACLs(nil)
	}
	return grant
}

func (p *Partition) applyRelease(release *pb.EdgeRelease) {
	for _, record := range release.GetRecords() {
		p.tables.ReleaseEdgeRecord(record)
	}
	p.flushedRecoveryCount = max(p.flushedRecoveryCount, release.GetFlushedRecoveryCount())
}

// FindHeldEdges returns the edges that steps would change, and of which a holder may have a copy. A key without a name stands
// for all edges of its directory. A recovery can lose records, so until its flush that is every changed edge.
func (p *Partition) FindHeldEdges(steps []*pb.Step, recoveryCount uint64) (keys []*pb.LeaseKey) {
	for _, step := range steps {
		if p.tables.ChangesRecordedEdge(step) || p.NeedsEdgeFlush(recoveryCount) && p.tables.ChangesEdge(step) {
			keys = append(keys, &pb.LeaseKey{Parent: step.Inode, Name: bytes.Clone(step.Name)})
		}
	}
	return keys
}

// NeedsEdgeFlush reports whether every partition must drop its copies before an edge can change.
func (p *Partition) NeedsEdgeFlush(recoveryCount uint64) bool {
	return recoveryCount > p.flushedRecoveryCount
}

// EdgeRecords iterates over the records of a key of FindHeldEdges, or with nil over all.
func (p *Partition) EdgeRecords(key *pb.LeaseKey) iter.Seq[*pb.EdgeRecord] {
	return p.tables.EdgeRecords(key.GetParent(), key.GetName())
}

// EdgeRecordCount returns the number of edge records.
func (p *Partition) EdgeRecordCount() int { return p.tables.EdgeRecordCount() }

// GetFlushedRecoveryCount returns the highest count for which NeedsEdgeFlush is false.
func (p *Partition) GetFlushedRecoveryCount() uint64 { return p.flushedRecoveryCount }

// CountEdgeChanges returns a count that rises whenever an edge or the permissions of a directory change, or an intent locks
// an edge for a change. It is local to the replica.
func (p *Partition) CountEdgeChanges() uint64 { return p.tables.CountEdgeChanges() }
