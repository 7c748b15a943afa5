package agent

import (
	"context"
	"fmt"

	"github.com/mulberry-render-works/rangefs/internal/rpc"
	pb "github.com/mulberry-render-works/rangefs/proto"
)

// recoverReplica commits the assignment together with the forced membership. Its allocation floor
// must apply before the first create, which could otherwise repeat a number from a lost entry.
func (a *Agent) recoverReplica(ctx context.Context, _ *rpc.Peer, request *pb.ReplicaRecoveryRequest) (*pb.ReplicaRecovery, error) {
	group := a.Host.GetGroup(request.PartitionId)
	if group == nil || group.ReplicaID() != request.ReplicaId || group.StateMachine() == nil {
		return nil, fmt.Errorf("replica %d of partition %d is absent or still loading", request.ReplicaId, request.PartitionId)
	}
	progress := group.GetProgress()
	recovery := &pb.ReplicaRecovery{CommitIndex: progress.CommitIndex, LastIndex: progress.LastIndex}
	if request.Assignment == nil {
		return recovery, nil
	}
	command, err := (&pb.PartitionCommand{Assignment: request.Assignment}).MarshalVT()
	if err != nil {
		return nil, err
	}
	return recovery, a.Host.ForceMembers(ctx, request.PartitionId, command)
}
