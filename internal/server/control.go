package server

import (
	"context"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

// GetReport implements agent.Partitions.
func (s *server) GetReport(partitionID uint64) (report *pb.PartitionReport) {
	if target := s.getReplica(partitionID); target != nil {
		target.Inspect(func(state *partition.Partition) { report = state.GetReport() })
		report.RequestCount = target.requestCount.Load()
	}
	return report
}

// GetRequestCount implements agent.Partitions.
func (s *server) GetRequestCount(partitionID uint64) uint64 {
	if target := s.getReplica(partitionID); target != nil {
		return target.requestCount.Load()
	}
	return 0
}

// GetAssignment implements agent.Partitions.
func (s *server) GetAssignment(partitionID uint64) (assignment *pb.PartitionAssignment) {
	if target := s.getReplica(partitionID); target != nil {
		target.Inspect(func(state *partition.Partition) { assignment = state.GetAssignment() })
	}
	return assignment
}

// RefuseRequests implements agent.Partitions.
func (s *server) RefuseRequests(partitionID, replicaID uint64) {
	if target := s.getReplica(partitionID); target != nil && target.group.ReplicaID() <= replicaID {
		target.isDeletionPending.Store(true)
	}
}

// Assign implements agent.Partitions. It returns when ctx ends, since the agent stops before the host does.
func (s *server) Assign(ctx context.Context, partitionID uint64, assignment *pb.PartitionAssignment) error {
	target := s.getReplica(partitionID)
	if target == nil {
		return multiraft.ErrNotLeader
	}
	result := make(chan error, 1)
	s.tasks.spawn(func(context.Context) {
		_, err := target.Commit(&pb.PartitionCommand{Assignment: assignment})
		result <- err
	})
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// TransferLeadership implements agent.Partitions.
func (s *server) TransferLeadership(ctx context.Context, partitionID, replicaID uint64) error {
	target := s.getReplica(partitionID)
	if target == nil {
		return multiraft.ErrNotLeader
	}
	term := target.GetServingTerm()
	if term == 0 {
		return multiraft.ErrNotLeader
	}
	if !target.isCaughtUp(replicaID) {
		return multiraft.ErrNotCaughtUp
	}
	return target.group.TransferLeadership(ctx, replicaID, target.encodeHandover(term))
}

func (r *replica) isCaughtUp(replicaID uint64) bool {
	for _, progress := range r.group.GetProgress().Members {
		if progress.Member.ReplicaId == replicaID {
			return progress.IsCaughtUp && replicaID != r.group.ReplicaID()
		}
	}
	return false
}
