package agent

import (
	"context"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

// isStalled reports whether stall reports replace the heartbeats.
func (a *Agent) isStalled() bool {
	return a.Node.Store.GetSyncStall() > maxSyncStall || a.Host.IsCheckpointStalled()
}

func (a *Agent) runStallReports(ctx context.Context) {
	for clock.Sleep(ctx, heartbeatInterval) == nil {
		if a.isStalled() {
			a.freeCheckpoints(a.reportStall(ctx, nil).GetDeletions())
		}
	}
}

// reportStall tells the managers why the heartbeats have stopped, and returns their answer, or nil.
func (a *Agent) reportStall(ctx context.Context, fenceUpdate *pb.FenceSet) *pb.StallReportResult {
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	report := &pb.StallReport{StoreId: a.Node.Store.StoreID(), IsDiskFull: a.Node.Store.IsWaitingForSpace(), FenceUpdate: fenceUpdate}
	result := new(pb.StallReportResult)
	if err := a.client.Call(ctx, pb.ManagerMethod_MANAGER_METHOD_REPORT_STALL, report, result); err != nil || result.Term < a.term.Load() {
		return nil
	}
	return result
}

// freeCheckpoints precedes the deletions, since a full disk cannot write a tombstone.
func (a *Agent) freeCheckpoints(deletions []*pb.ReplicaDeletion) {
	for _, deletion := range deletions {
		if err := a.Node.Store.FreeCheckpoint(deletion.PartitionId, deletion.ReplicaId); err != nil {
			a.Node.Logger.Warn("cannot free the checkpoint of a removed replica", "partition_id", deletion.PartitionId, "error", err)
		}
	}
}

// endFencesWhileStalled deletes the records of the peers that have returned, which may need this server's answer to a catch-up.
// It runs in the heartbeat loop, since the replies to updates must be applied in order.
func (l *heartbeatLoop) endFencesWhileStalled(ctx context.Context) error {
	version := l.Node.GetClusterVersion()
	if version < schema.Version4 || !l.isRegistered || l.Host.AwaitsRecordedFences() || !l.fenceKeeper.hasEndedFence() {
		return nil
	}
	update := l.fenceKeeper.prepareUpdate()
	result := l.reportStall(ctx, update)
	if result == nil {
		return nil
	}
	return l.fenceKeeper.applyResult(update, &pb.ServerHeartbeatResult{Term: result.Term, ClusterVersion: uint32(version), Fences: result.Fences})
}
