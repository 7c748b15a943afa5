package partition

import (
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// configureTables follows each change of the assignment.
func (p *Partition) configureTables() {
	p.tables.SetLimit(p.assignment.GetAllocationLimit())
	seconds := uint64(inode.DefaultTrashRetention / time.Second)
	if p.assignment != nil && p.assignment.TrashRetentionSeconds != nil {
		seconds = *p.assignment.TrashRetentionSeconds
	}
	p.tables.SetTrashRetention(seconds)
}

// getTrashExpiry keeps old rows while a recovery is unchecked, since the trash may have the only copy of what it has lost.
// During a load, a repeated chunk would bring back the extents of an inode that has left.
func (p *Partition) getTrashExpiry(purgedSequence uint64) namespace.TrashExpiry {
	return namespace.TrashExpiry{
		PurgedSequence: purgedSequence, IgnoresAge: p.assignment.GetUncheckedRecoveryVersion() != 0,
		RecordsCutoff: p.version >= pb.CommandVersion_COMMAND_VERSION_4,
		IsLocked:      func(number uint64) bool { return p.isLoading || p.locks.isHeld(number, nil, lockInodeWrite) },
	}
}

// isAbandoned reports whether a retained inode may be deleted. An intent may be about to restore it.
func (p *Partition) isAbandoned(number, clientID uint64) bool {
	return p.sessions.isExpired(clientID) && (p.version < pb.CommandVersion_COMMAND_VERSION_3 || !p.locks.isHeld(number, nil, lockInodeWrite))
}

// isRestoreOutdated reports whether another mutation has restored the trash entry of step since its plan.
func (p *Partition) isRestoreOutdated(step *pb.Step) bool {
	return p.version >= pb.CommandVersion_COMMAND_VERSION_4 && p.tables.GetTrashEntry(step.Inode, step.TrashSequence).GetIsRestored()
}

// TrashRowCount returns the count of dentries and inodes in the trash.
func (p *Partition) TrashRowCount() int { return p.tables.TrashRowCount() }

// GetTrashStep returns the serving time after which a command of COMMAND_KIND_AGE_TRASH is due, or zero without trash.
func (p *Partition) GetTrashStep() time.Duration { return p.tables.GetTrashStep() }

// GetTrashCutoff returns the PartitionCommand.PurgedTrashSequence that purges at most the rowCount oldest rows.
func (p *Partition) GetTrashCutoff(rowCount int) uint64 { return p.tables.GetTrashCutoff(rowCount) }

// GetTrashEntry implements namespace.View.
func (v *View) GetTrashEntry(directory, sequence uint64) *pb.TrashEntry {
	return v.partition.tables.GetTrashEntry(directory, sequence)
}

// GetTrashedSize implements namespace.View.
func (v *View) GetTrashedSize(number uint64) uint64 {
	if attributes, _ := v.partition.tables.GetTrashInode(number); !attributes.IsDirectory() {
		return attributes.Size
	}
	return 0
}

// CheckRestorable implements namespace.View. From version 4 on, the inode quota admits the steps, as those of a create.
func (v *View) CheckRestorable(number uint64) syscall.Errno {
	errno := v.partition.tables.CheckRestorable(number)
	if errno == 0 && v.partition.version < pb.CommandVersion_COMMAND_VERSION_4 && v.partition.IsOverQuota() {
		return syscall.EDQUOT
	}
	return errno
}
