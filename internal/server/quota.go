package server

import "github.com/mulberry-render-works/rangefs/internal/protocol/pb"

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
