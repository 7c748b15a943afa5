package server

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/lease"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

// transferRevocationTimeout bounds the wait for acknowledgements before a transfer of leadership. The
// successor inherits the wait for the holders that have not answered.
const transferRevocationTimeout = 500 * time.Millisecond

// GetReport implements agent.Partitions.
func (s *server) GetReport(partitionID uint64) (report *pb.PartitionReport) {
	if target := s.getReplica(partitionID); target != nil {
		target.Inspect(func(state *partition.Partition) { report = state.GetReport() })
		report.RequestCount = target.requestCount.Load()
	}
	return report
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
	if target == nil || target.GetServingTerm() == 0 {
		return multiraft.ErrNotLeader
	}
	// Granting stops for the rest of the term, so a transfer that cannot succeed is not started.
	if !target.isCaughtUp(replicaID) {
		return multiraft.ErrNotCaughtUp
	}
	block, notices := target.leases.RevokeForTransfer(s.clock.Now())
	defer block.Release()
	lease.PushNotices(notices)
	waitContext, cancel := context.WithTimeout(ctx, transferRevocationTimeout)
	defer cancel()
	remaining := s.waitForBlock(waitContext, block)
	if block.Term == 0 {
		return multiraft.ErrNotLeader
	}
	return target.group.TransferLeadership(ctx, replicaID, binary.AppendUvarint(binary.AppendUvarint(nil, block.Term), uint64(remaining)))
}

// decodeHandover returns the lease wait that the leader of previousTerm passed on, if it passed one.
func decodeHandover(handover []byte, previousTerm uint64) (remaining time.Duration, isValid bool) {
	term, termSize := binary.Uvarint(handover)
	if termSize <= 0 || term != previousTerm {
		return 0, false
	}
	nanoseconds, size := binary.Uvarint(handover[termSize:])
	return time.Duration(nanoseconds), size > 0
}

func (r *replica) isCaughtUp(replicaID uint64) bool {
	for _, progress := range r.group.GetProgress().Members {
		if progress.Member.ReplicaId == replicaID {
			return progress.IsCaughtUp && replicaID != r.group.ReplicaID()
		}
	}
	return false
}
