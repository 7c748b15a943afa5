package server

import (
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// A partition reports early once it has used 1/quotaReportDivisor of what remains in the file system, or
// 1/grantReportDivisor of what remains of its grant.
const quotaReportDivisor, grantReportDivisor = 64, 8

// attachQuotaThreshold gives command the inode count at which this partition alone would fill the file system, and reports
// whether it has that count. Only then is EDQUOT right. The grant keeps the partitions together within the quota.
func (r *replica) attachQuotaThreshold(command *pb.PartitionCommand) (isOverQuota bool) {
	inodeQuota := r.getStatus().inodeQuota
	if inodeQuota == 0 {
		return false
	}
	quota := r.fileSystem.routes.GetQuota()
	if quota == nil || quota.InodeQuota != inodeQuota {
		r.server.agent.Notify()
		return false
	}
	report := quota.Reports[r.group.ID()]
	reportedCount := report.GetInodeCount()
	if report == nil {
		reportedCount = r.getStatus().inheritedInodeCount
	}
	command.QuotaThreshold = uint64(max(int64(reportedCount)+quota.Remaining, 0)) + 1
	count := r.getStatus().inodeCount
	if int64(count-reportedCount) >= min(quota.Remaining/quotaReportDivisor, int64(report.GetInodeGrant()-reportedCount)/grantReportDivisor) {
		r.server.agent.Notify()
	}
	return count+1 >= command.QuotaThreshold
}

// refuseRestoreOverQuota gives the fetch of an inode in the trash the errno that a create would get now.
func (r *replica) refuseRestoreOverQuota(key *pb.LeaseKey, fetched *pb.Fetched) {
	if len(key.Name) > 0 || len(fetched.Attributes) > 0 || fetched.RestoreErrno != 0 {
		return
	}
	if status := r.getStatus(); status.inodeQuota != 0 && (status.inodeCount >= status.inodeQuota || r.attachQuotaThreshold(new(pb.PartitionCommand))) {
		fetched.RestoreErrno = uint32(syscall.EDQUOT)
	}
}
