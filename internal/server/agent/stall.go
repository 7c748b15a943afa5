package agent

import (
	"context"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// isStalled reports whether stall reports replace the heartbeats.
func (a *Agent) isStalled() bool {
	return a.Node.Store.GetSyncStall() > maxSyncStall || a.Host.IsCheckpointStalled()
}

func (a *Agent) runStallReports(ctx context.Context) {
	for clock.Sleep(ctx, heartbeatInterval) == nil {
		if a.isStalled() {
			a.reportStall(ctx)
		}
	}
}

// reportStall tells the managers why the heartbeats have stopped. A full disk cannot write a
// tombstone, so it first frees the checkpoints of the replicas that await their deletion.
func (a *Agent) reportStall(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	report, result := &pb.StallReport{StoreId: a.Node.Store.StoreID(), IsDiskFull: a.Node.Store.IsWaitingForSpace()}, new(pb.StallReportResult)
	if err := a.client.Call(ctx, pb.ManagerMethod_MANAGER_METHOD_REPORT_STALL, report, result); err != nil || result.Term < a.term.Load() {
		return
	}
	for _, deletion := range result.Deletions {
		if err := a.Node.Store.FreeCheckpoint(deletion.PartitionId, deletion.ReplicaId); err != nil {
			a.Node.Logger.Warn("cannot free the checkpoint of a removed replica", "partition_id", deletion.PartitionId, "error", err)
		}
	}
}
