package partition

import (
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// grantUsage is what counts against PartitionAssignment.InodeGrant besides the inodes.
type grantUsage struct {
	// preparedCount is the count of inodes that intents have allocated.
	preparedCount uint64
	// attemptCount is local to the replica. The managers take it for demand.
	attemptCount uint64
}

// countsTowardQuota reports whether step adds an inode that the inode quota must admit.
func countsTowardQuota(step *pb.Step) bool {
	return step.Kind == pb.StepKind_STEP_KIND_CREATE_INODE && !step.IgnoresQuota || step.LeavesTrash
}

func countCreations(steps []*pb.Step) (count uint64) {
	for _, step := range steps {
		if countsTowardQuota(step) {
			count++
		}
	}
	return count
}

// checkGrant returns Done if the grant covers the new inodes of steps, Outdated if it covers only some, and else NeedsGrant.
func (p *Partition) checkGrant(steps []*pb.Step) Disposition {
	if p.assignment.InodeGrant == nil {
		return Done
	}
	count, usage := countCreations(steps), p.tables.InodeCount()+p.grantUsage.preparedCount
	p.grantUsage.attemptCount += count
	switch limit := *p.assignment.InodeGrant; {
	case count == 0 || usage+count <= limit:
		return Done
	case usage < limit:
		return Outdated
	}
	return NeedsGrant
}

func (p *Partition) reportGrant(report *pb.PartitionReport) *pb.PartitionReport {
	if p.assignment != nil && p.assignment.InodeGrant != nil {
		report.InodeGrant, report.PreparedInodeCount, report.CreationAttemptCount = *p.assignment.InodeGrant, p.grantUsage.preparedCount, p.grantUsage.attemptCount
	}
	return report
}
