package partition

import (
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/namespace"
	pb "github.com/mulberry-render-works/rangefs/proto"
)

// IsOverQuota reports whether the file system's inode quota forbids another inode in this partition.
func (p *Partition) IsOverQuota() bool {
	quota, count := p.assignment.GetInodeQuota(), p.tables.InodeCount()
	return quota != 0 && (count >= quota || p.quotaThreshold != 0 && count+1 >= p.quotaThreshold)
}

// InodeCount returns the count of inodes, retained ones included.
func (p *Partition) InodeCount() uint64 { return p.tables.InodeCount() }

// checkGrowth returns the errno with which the limits refuse the steps of a command, or zero.
func (p *Partition) checkGrowth(command *pb.PartitionCommand, steps []*pb.Step) syscall.Errno {
	if p.IsOverQuota() && namespace.FindCreation(steps) != nil {
		return syscall.EDQUOT
	}
	if !command.IsMemoryExhausted {
		return 0
	}
	for _, step := range steps {
		if step.Kind == pb.StepKind_STEP_KIND_CREATE_INODE || step.Kind == pb.StepKind_STEP_KIND_SET_XATTR || len(step.Layout) > 0 {
			return syscall.ENOSPC
		}
	}
	return 0
}
