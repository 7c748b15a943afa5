package partition

import (
	"cmp"
	"slices"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// At the memory limit, dentries may add dentryReserveBytes and 1/dentryReserveDivisor of the partition's size. Both are
// part of the log's semantics.
const dentryReserveBytes, dentryReserveDivisor = 16 << 10, 64

// IsOverQuota reports whether the file system's inode quota forbids another inode in this partition.
func (p *Partition) IsOverQuota() bool {
	quota, count := p.assignment.GetInodeQuota(), p.tables.InodeCount()
	return quota != 0 && (count >= quota || p.quotaThreshold != 0 && count+1 >= p.quotaThreshold)
}

// InodeCount returns the count of inodes, retained ones included.
func (p *Partition) InodeCount() uint64 { return p.tables.InodeCount() }

// checkGrowth returns the errno with which the limits refuse the steps of a command, or zero.
func (p *Partition) checkGrowth(command *pb.PartitionCommand, steps []*pb.Step) syscall.Errno {
	if p.IsOverQuota() && slices.ContainsFunc(steps, countsTowardQuota) {
		return syscall.EDQUOT
	}
	if !command.IsMemoryExhausted {
		return 0
	}
	for _, step := range steps {
		if step.Kind == pb.StepKind_STEP_KIND_CREATE_INODE || step.Kind == pb.StepKind_STEP_KIND_SET_XATTR || len(step.Layout) > 0 || p.tables.AddsACLs(step) {
			return syscall.ENOSPC
		}
	}
	return 0
}

// admitDentries updates maxSizeBytes for a command, and reports whether it allows the dentries and the undo rows of steps.
func (p *Partition) admitDentries(command *pb.PartitionCommand, steps []*pb.Step) bool {
	if !command.BoundsDentryGrowth {
		p.maxSizeBytes = 0
		return true
	}
	size := p.tables.SizeBytes()
	p.maxSizeBytes = cmp.Or(p.maxSizeBytes, size+size/dentryReserveDivisor+dentryReserveBytes)
	if size < p.maxSizeBytes {
		return true
	}
	return p.tables.GetDentryGrowth(steps) <= int(command.Prepare.GetFreedDentryBytes()) &&
		(p.version < pb.CommandVersion_COMMAND_VERSION_4 || !p.tables.AddsUndoRows(steps))
}

// GetFreedDentryBytes returns the size by which steps would shrink the dentries, or zero.
func (p *Partition) GetFreedDentryBytes(steps []*pb.Step) uint64 {
	return uint64(max(-p.tables.GetDentryGrowth(steps), 0))
}
