package manager

import (
	"context"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// stallState is the last StallReport of a server. Only its status depends on it.
type stallState struct {
	expiry     time.Duration
	isDiskFull bool
}

func (m *manager) handleStallReport(ctx context.Context, sender *rpc.Peer, report *pb.StallReport) (*pb.StallReportResult, error) {
	result := new(pb.StallReportResult)
	var updatesFences bool
	err := m.withController(func(c *controller) error {
		s := c.servers[report.StoreId]
		if s == nil {
			return nil
		}
		s.stall, result.Term = stallState{c.clock.Now() + serverTimeout, report.IsDiskFull}, c.term
		updatesFences = report.FenceUpdate != nil && s.IsCurrent() && c.state.GetClusterVersion() >= schema.Version4
		for id, replicaID := range s.Deletions {
			if report.IsDiskFull && len(result.Deletions) < maxInstructions {
				result.Deletions = append(result.Deletions, &pb.ReplicaDeletion{PartitionId: id, ReplicaId: replicaID})
			}
		}
		return nil
	})
	if err == nil && updatesFences {
		result.Fences, err = m.updateStalledFences(ctx, sender, report)
	}
	return result, err
}
