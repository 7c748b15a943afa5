package agent

import "github.com/mulberry-render-works/rangefs/internal/protocol/pb"

// Quota is the managers' latest statement about the inode quota of a file system. It is immutable.
type Quota struct {
	*pb.QuotaState
	// Reports has, per partition that this server led, the report that the statement includes.
	Reports map[uint64]*pb.PartitionReport
}

// GetQuota returns nil until the managers have stated a quota. It does not lock.
func (f *FileSystem) GetQuota() *Quota { return f.quota.Load() }

// applyQuotas takes the updates in the reply to the last reports.
func (r *reporter) applyQuotas(updates []*pb.FileSystemUpdate) {
	quotas := map[*FileSystem]*Quota{}
	for _, update := range updates {
		if update.Quota != nil {
			quotas[r.agent.GetFileSystem(update.FileSystemId)] = &Quota{update.Quota, map[uint64]*pb.PartitionReport{}}
		}
	}
	if len(quotas) == 0 {
		return
	}
	for id, replica := range r.replicas {
		if quota, report := quotas[replica.fileSystem], replica.sent.GetPartition(); quota != nil && report != nil {
			quota.Reports[id] = report
		}
	}
	for fileSystem, quota := range quotas {
		fileSystem.quota.Store(quota)
	}
}

// GetMemoryState returns the last value of SetMemoryState.
func (a *Agent) GetMemoryState() pb.MemoryState { return pb.MemoryState(a.memoryState.Load()) }

// SetMemoryUsage sets what the next heartbeat reports. report must not change afterwards.
func (a *Agent) SetMemoryUsage(usage uint64, report *pb.MemoryReport) {
	a.memoryUsage.Store(usage)
	a.memoryReport.Store(report)
}

// GetMemoryReport returns the last report of SetMemoryUsage, or nil.
func (a *Agent) GetMemoryReport() *pb.MemoryReport { return a.memoryReport.Load() }

// SetMemoryState reports the server's memory state to the managers.
func (a *Agent) SetMemoryState(state pb.MemoryState) {
	a.memoryState.Store(int32(state))
	a.setFlag(&a.hasUrgentRequest)
}
