package partition

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// pendingEpochLimit session epochs, at least four minutes, end a snapshot that nobody has confirmed. It is part of the log's
// semantics.
const pendingEpochLimit = 9

const (
	statePending   = pb.SnapshotState_SNAPSHOT_STATE_PENDING
	stateConfirmed = pb.SnapshotState_SNAPSHOT_STATE_CONFIRMED
	stateDeleted   = pb.SnapshotState_SNAPSHOT_STATE_DELETED
)

func (p *Partition) findSnapshotIndex(id uint64) int {
	return slices.IndexFunc(p.tables.GetSnapshots(), func(snapshot *pb.StoredSnapshot) bool { return snapshot.Id == id })
}

// FindSnapshot returns the snapshot with this id if the partition serves it, and else nil.
func (p *Partition) FindSnapshot(id uint64) *pb.StoredSnapshot {
	if index := p.findSnapshotIndex(id); index >= 0 && namespace.IsServed(p.tables.GetSnapshots()[index]) {
		return p.tables.GetSnapshots()[index]
	}
	return nil
}

// startSnapshot runs at the start of a freeze. It reports false for the id of an earlier one, whose freeze has ended.
func (p *Partition) startSnapshot(entry Entry, id uint64) bool {
	if p.findSnapshotIndex(id) >= 0 || p.version < pb.CommandVersion_COMMAND_VERSION_3 {
		return false
	}
	snapshot := &pb.StoredSnapshot{Id: id, Time: entry.Time, NextInode: p.nextInode}
	for _, intent := range p.intents {
		snapshot.Intents = append(snapshot.Intents, &pb.SnapshotIntent{Prepare: intent.Prepare, Index: intent.Index})
	}
	slices.SortFunc(snapshot.Intents, func(a, b *pb.SnapshotIntent) int {
		return cmp.Or(cmp.Compare(a.Index, b.Index), GetTransactionKey(a.Prepare.Id).compare(GetTransactionKey(b.Prepare.Id)))
	})
	p.tables.SetSnapshots(append(slices.Clip(p.tables.GetSnapshots()), snapshot))
	return true
}

// editSnapshot replaces a snapshot by a copy, since checkpoints share it, and returns that.
func (p *Partition) editSnapshot(index int) *pb.StoredSnapshot {
	snapshots := slices.Clone(p.tables.GetSnapshots())
	snapshots[index] = snapshots[index].CloneVT()
	p.tables.SetSnapshots(snapshots)
	return snapshots[index]
}

func (p *Partition) agePendingSnapshots() {
	for index, snapshot := range p.tables.GetSnapshots() {
		if snapshot.State != statePending {
			continue
		}
		snapshot = p.editSnapshot(index)
		if snapshot.PendingEpochCount++; snapshot.PendingEpochCount == pendingEpochLimit {
			snapshot.State = stateDeleted
		}
	}
}

func (p *Partition) hasUnsettledSnapshot() bool {
	return slices.ContainsFunc(p.tables.GetSnapshots(), func(snapshot *pb.StoredSnapshot) bool { return !namespace.IsServed(snapshot) })
}

// controlSnapshot executes a mutation of MUTATION_KIND_CONTROL_SNAPSHOT.
func (p *Partition) controlSnapshot(operation namespace.Operation) syscall.Errno {
	control, snapshots := operation.SnapshotControl, p.tables.GetSnapshots()
	index := p.findSnapshotIndex(control.GetId())
	switch state := control.GetState(); {
	case operation.Caller.GetUid() != 0:
		return syscall.EPERM
	case state < stateConfirmed || state > stateDeleted || len(control.Name) > inode.MaxNameLength:
		return syscall.EINVAL
	case index < 0 || snapshots[index].State == stateDeleted:
		if state == stateDeleted {
			return 0
		}
		return syscall.ENOENT
	case snapshots[index].IsBeingDeleted && state == pb.SnapshotState_SNAPSHOT_STATE_PUBLISHED:
		return syscall.ENOENT
	case snapshots[index].State != statePending || state == stateDeleted:
		snapshot := p.editSnapshot(index)
		// A deletion begins with a confirmation that has no name.
		if snapshot.State = state; state == stateConfirmed && len(control.Name) == 0 && p.version >= pb.CommandVersion_COMMAND_VERSION_4 {
			snapshot.IsBeingDeleted = true
		}
		return 0
	case state != stateConfirmed || len(control.Name) == 0:
		return syscall.EINVAL
	}
	if p.Owns(inode.Root) {
		if served := p.listSnapshots(); slices.ContainsFunc(served, func(other *pb.StoredSnapshot) bool { return bytes.Equal(other.Name, control.Name) }) {
			return syscall.EEXIST
		} else if len(served) >= inode.MaxSnapshots {
			return syscall.ENOSPC
		}
	}
	snapshot := p.editSnapshot(index)
	snapshot.State, snapshot.Name = stateConfirmed, bytes.Clone(control.Name)
	snapshot.Intents = slices.DeleteFunc(snapshot.Intents, func(intent *pb.SnapshotIntent) bool {
		return !slices.ContainsFunc(control.Committed, func(resolve *pb.Resolve) bool {
			return resolve.CommittedIntentIndex == intent.Index && resolve.Id.EqualVT(intent.Prepare.Id)
		})
	})
	return 0
}

// listSnapshots describes the snapshots that the partition serves.
func (p *Partition) listSnapshots() (described []*pb.StoredSnapshot) {
	for _, snapshot := range p.tables.GetSnapshots() {
		if namespace.IsServed(snapshot) {
			described = append(described, &pb.StoredSnapshot{Id: snapshot.Id, State: snapshot.State, Name: snapshot.Name, Time: snapshot.Time})
		}
	}
	return described
}

// snapshotsPerBase is the distance between the snapshots that FindBaseSnapshot returns.
const snapshotsPerBase = 16

// FindBaseSnapshot returns the id of a later snapshot than id, from whose base the readers of several snapshots can be forked.
// It returns zero if there is none.
func (p *Partition) FindBaseSnapshot(id uint64) uint64 {
	snapshots, index := p.tables.GetSnapshots(), p.findSnapshotIndex(id)
	if index < 0 || index == len(snapshots)-1 {
		return 0
	}
	return snapshots[min((index/snapshotsPerBase+1)*snapshotsPerBase, len(snapshots)-1)].Id
}

// SnapshotReader answers the reads of one snapshot in one partition, concurrently. A base answers none: the readers of earlier
// snapshots are forked from it, and so share the work and the memory for the later changes.
type SnapshotReader struct {
	snapshot *pb.StoredSnapshot
	fork     *Partition
	isBase   bool
}

// ForkSnapshot takes constant time, and needs exclusion. It returns nil unless the partition serves the snapshot, or for a base
// has it. The caller must call Build before the first use, and Free at the end.
func (p *Partition) ForkSnapshot(id uint64, isBase bool) *SnapshotReader {
	index := p.findSnapshotIndex(id)
	if index < 0 || !isBase && p.FindSnapshot(id) == nil {
		return nil
	}
	snapshot, tables := p.tables.GetSnapshots()[index], p.tables.Snapshot()
	defer tables.Release()
	fork := &Partition{tables: tables.Fork(), assignment: p.assignment, nextInode: snapshot.NextInode, version: p.version, generations: p.generations}
	return &SnapshotReader{snapshot, fork, isBase}
}

// ForkSnapshot is Partition.ForkSnapshot for a base.
func (r *SnapshotReader) ForkSnapshot(id uint64, isBase bool) *SnapshotReader {
	return r.fork.ForkSnapshot(id, isBase)
}

// Build takes time for each dentry and each change since the snapshot. If admit refuses, it returns false, and the reader can
// only be freed.
func (r *SnapshotReader) Build(admit namespace.Admission) bool {
	if r.isBase {
		return r.fork.tables.RevertRows(r.snapshot, admit)
	}
	return revertToSnapshot(r.fork.tables, r.snapshot, admit)
}

// GetPrivateBytes returns the memory that Build has added.
func (r *SnapshotReader) GetPrivateBytes() int64 { return r.fork.tables.GetPrivateBytes() }

func revertToSnapshot(fork *namespace.Tables, snapshot *pb.StoredSnapshot, admit namespace.Admission) bool {
	if !fork.RevertToSnapshot(snapshot, admit) {
		return false
	}
	for _, intent := range snapshot.Intents {
		applyCommittedIntent(fork, intent.Prepare)
	}
	return true
}

func applyCommittedIntent(fork *namespace.Tables, prepare *pb.Prepare) {
	for _, step := range prepare.Steps {
		fork.Apply(step, getLateStepTime(fork, step, prepare.Time, math.MaxInt64))
	}
}

// ExtractSnapshot returns tables that have only the snapshot with this id, and are empty unless the partition serves it. The
// caller must free them.
func ExtractSnapshot(tables *namespace.Snapshot, id uint64) *namespace.Tables {
	return extractSnapshot(tables, id, namespace.AdmitAll)
}

// extractSnapshot returns nil if admit refuses.
func extractSnapshot(tables *namespace.Snapshot, id uint64, admit namespace.Admission) *namespace.Tables {
	fork := tables.Fork()
	for _, snapshot := range fork.GetSnapshots() {
		if snapshot.Id == id && namespace.IsServed(snapshot) {
			if !revertToSnapshot(fork, snapshot, admit) {
				fork.Free()
				return nil
			}
			fork.PruneSnapshot(snapshot)
			return fork
		}
	}
	fork.Free()
	return fork
}

// Free releases the pages that the partition no longer shares with the reader.
func (r *SnapshotReader) Free() { r.fork.Free() }

// Read is View.Read for the snapshot.
func (r *SnapshotReader) Read(caller *pb.Credentials, read *pb.Read, response *pb.Response) Disposition {
	isNew := func(number uint64) bool { return number >= r.snapshot.NextInode && r.fork.Owns(number) }
	switch {
	case read.Kind > pb.ReadKind_READ_KIND_READ_EXTENTS || read.Kind == pb.ReadKind_READ_KIND_LIST_DELETED:
		response.Errno = uint32(syscall.EROFS)
		return Done
	case read.Kind != pb.ReadKind_READ_KIND_GET_INDEX && isNew(read.Inode) || slices.ContainsFunc(read.Inodes, isNew):
		response.Errno = uint32(syscall.ESTALE)
		return Done
	}
	read.Condition, read.UsesRemovalHistory, read.IncludesRemoved = nil, false, false // No name changes.
	view := r.fork.NewView()
	disposition := view.Read(caller, read, response)
	response.ResolvedInodes = nil // They would become hints for the live file system.
	return disposition
}
