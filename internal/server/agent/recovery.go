package agent

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// recoverReplica commits the assignment together with the forced membership. Its allocation floor
// must apply before the first create, which could otherwise repeat a number from a lost entry.
func (a *Agent) recoverReplica(ctx context.Context, _ *rpc.Peer, request *pb.ReplicaRecoveryRequest) (*pb.ReplicaRecovery, error) {
	group := a.Host.GetGroup(request.PartitionId)
	if group == nil || group.ReplicaID() != request.ReplicaId || group.StateMachine() == nil {
		return nil, fmt.Errorf("replica %d of partition %d is absent or still loading", request.ReplicaId, request.PartitionId)
	}
	if leader := group.Status().Leader; leader != nil {
		return nil, fmt.Errorf("partition %d has a leader, replica %d; if that cannot commit, 'rangefs status' names the remedy", request.PartitionId, leader.ReplicaId)
	}
	progress := group.GetProgress()
	recovery := &pb.ReplicaRecovery{LastIndex: progress.LastIndex, LastTerm: progress.LastTerm,
		AwaitsPeers: len(group.ListAwaitedStores()) > 0 && !a.Node.Store.IsMoved()}
	if request.Assignment == nil {
		return recovery, nil
	}
	// The managers raise the version for each recovery, so a group that has it was recovered or has a majority.
	if version := a.Partitions.GetAssignment(request.PartitionId).GetVersion(); version >= request.Assignment.Version {
		return nil, fmt.Errorf("partition %d has applied assignment %d, so the recovery with assignment %d is obsolete",
			request.PartitionId, version, request.Assignment.Version)
	}
	assignment := &pb.PartitionCommand{Assignment: request.Assignment}
	partition.SetVersion(assignment, a.Node.GetClusterVersion())
	command, err := assignment.MarshalVT()
	if err != nil {
		return nil, err
	}
	return recovery, a.Host.ForceMembers(ctx, request.PartitionId, command)
}

// getInventory describes the local replicas, in the order of their partition ids, to a manager that
// rebuilds its state.
func (a *Agent) getInventory(ctx context.Context, _ *rpc.Peer, request *pb.PageRequest) (*pb.ServerInventory, error) {
	if err := a.Host.WaitLoaded(ctx); err != nil {
		return nil, err
	}
	inventory := &pb.ServerInventory{Server: a.describeServer(), ClusterId: a.Node.Store.ClusterID(),
		Term: a.term.Load(), AddressVersion: a.addressVersion.Load()}
	if request.FirstId == 0 {
		inventory.Catalog, inventory.ManagerAddresses = a.catalog.Load(), a.Node.ListStoredManagers()
	}
	groups := slices.DeleteFunc(a.Host.Groups(), func(group *multiraft.Group) bool { return group.ID() < request.FirstId })
	slices.SortFunc(groups, func(a, b *multiraft.Group) int { return cmp.Compare(a.ID(), b.ID()) })
	if len(groups) > maxReports {
		groups, inventory.NextId = groups[:maxReports], groups[maxReports].ID()
	}
	for _, group := range groups {
		progress := group.GetProgress()
		replica := &pb.InventoryReplica{HasUnappliedEntries: progress.CommitIndex < progress.LastIndex, MayBeDiscarded: group.MayBeDiscarded(),
			Group: group.Status().Descriptor, Assignment: a.Partitions.GetAssignment(group.ID())}
		report := a.Partitions.GetReport(group.ID())
		replica.AwaitsLoad = report.GetAssignmentVersion() != 0 && report.State == pb.PartitionState_PARTITION_STATE_CREATING
		replica.IsEmpty = report != nil && replica.Assignment == nil && progress.AppliedIndex == progress.LastIndex
		if (replica.Assignment == nil || replica.Assignment.AwaitsLoad) && progress.AppliedIndex < progress.LastIndex {
			replica.UnappliedAssignment = findUnappliedAssignment(ctx, group)
		}
		inventory.Replicas = append(inventory.Replicas, replica)
	}
	return inventory, nil
}

// findUnappliedAssignment returns InventoryReplica.UnappliedAssignment, or nil if the log has none or cannot be read.
func findUnappliedAssignment(ctx context.Context, group *multiraft.Group) *pb.PartitionAssignment {
	var newest *pb.PartitionAssignment
	err := group.VisitUnappliedCommands(ctx, func(encoded []byte) {
		var command pb.PartitionCommand
		if command.UnmarshalVT(encoded) == nil && command.Assignment.GetVersion() > newest.GetVersion() {
			newest = command.Assignment
		}
	})
	if err != nil {
		return nil
	}
	return newest
}
