package state

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

// newTestState returns four servers and file system 1 with ranges of 100, whose only partition is 1.
func newTestState(t require.TestingT) *State {
	s := New()
	for id := uint64(1); id <= 4; id++ {
		require.NoError(t, s.registerServer(&pb.ServerRecord{StoreId: id, Name: fmt.Sprint("server-", id), Address: fmt.Sprint("host:", id)}))
	}
	require.NoError(t, s.createFileSystem(newCreateRequest(1)))
	require.NoError(t, s.createPartition(&pb.PartitionCreation{FileSystemId: 1, StoreIds: []uint64{1, 2, 3}, IsRoot: true}))
	require.NoError(t, s.activatePartitions(&pb.PartitionActivation{FileSystemId: 1, PartitionIds: []uint64{1}}))
	return s
}

func newCreateRequest(requestID uint64) *pb.FileSystemRequest {
	return &pb.FileSystemRequest{Name: "show", RequestId: requestID, Settings: MergeSettings(GetDefaultSettings(), &pb.FileSystemSettings{RangeSize: 100})}
}

func TestTailIsCappedAtItsHighestGrant(t *testing.T) {
	s := newTestState(t)
	raise := &pb.LimitRaise{PartitionId: 1, ExpectedLimit: 101}
	require.NoError(t, s.raiseLimit(raise))
	require.ErrorIs(t, s.raiseLimit(raise), ErrObsolete)
	require.NoError(t, s.createPartition(&pb.PartitionCreation{FileSystemId: 1, StoreIds: []uint64{2, 3, 4}}))
	require.NoError(t, s.activatePartitions(&pb.PartitionActivation{FileSystemId: 1, PartitionIds: []uint64{2}}))
	require.EqualValues(t, 201, s.Partitions[1].End)
	require.EqualValues(t, 201, s.Partitions[2].Start)
	require.ErrorIs(t, s.raiseLimit(&pb.LimitRaise{PartitionId: 1, ExpectedLimit: 201}), ErrObsolete)
	require.ErrorIs(t, s.abandonPartition(2), ErrObsolete)
}

func TestRetriedCreateAndDeleteApplyOnce(t *testing.T) {
	s := newTestState(t)
	require.NoError(t, s.createFileSystem(newCreateRequest(1)))
	require.ErrorIs(t, s.createFileSystem(newCreateRequest(2)), ErrExists)
	deletion := &pb.FileSystemRequest{Name: "show", RequestId: 3}
	require.NoError(t, s.deleteFileSystem(deletion))
	require.NoError(t, s.createFileSystem(newCreateRequest(1)))
	require.Empty(t, s.FileSystems)
	require.NoError(t, s.createFileSystem(newCreateRequest(4)))
	require.NoError(t, s.deleteFileSystem(deletion))
	require.EqualValues(t, 2, s.FileSystemsByName["show"].Record.Id)
}

func TestReplicaIsDeletedOnlyAfterItsRemovalIsDurable(t *testing.T) {
	s := newTestState(t)
	require.NoError(t, s.moveReplica(&pb.ReplicaMove{PartitionId: 1, ExpectedConfigurationVersion: 1, IncomingStoreId: 4, OutgoingReplicaId: 1}))
	before := s.Partitions[1].Group
	after := &pb.GroupDescriptor{GroupId: 1, ConfigurationVersion: 4, Members: append(slices.Clone(before.Members[1:]), &pb.GroupMember{ReplicaId: 4, StoreId: 4})}
	require.NoError(t, s.updateConfiguration(&pb.ConfigurationUpdate{Group: after}))
	require.ErrorIs(t, s.updateConfiguration(&pb.ConfigurationUpdate{Group: before, IsDurable: true}), ErrObsolete)
	require.ErrorIs(t, s.moveReplica(&pb.ReplicaMove{PartitionId: 1, ExpectedConfigurationVersion: 4, IncomingStoreId: 1}), ErrObsolete)
	require.Empty(t, s.Servers[1].Deletions)
	require.NoError(t, s.updateConfiguration(&pb.ConfigurationUpdate{Group: after, IsDurable: true}))
	require.Equal(t, map[uint64]uint64{1: 1}, s.Servers[1].Deletions)
	require.Equal(t, "host:4", s.FileSystems[1].Route.Lookup(1).Replicas[2].Address)
}

func TestLateRemovalOfACancelledMoveEndsTheNextRemoval(t *testing.T) {
	s := newTestState(t)
	require.NoError(t, s.moveReplica(&pb.ReplicaMove{PartitionId: 1, ExpectedConfigurationVersion: 1, IncomingStoreId: 4, OutgoingReplicaId: 1}))
	fourVoters := append(slices.Clone(s.Partitions[1].Group.Members), &pb.GroupMember{ReplicaId: 4, StoreId: 4})
	require.NoError(t, s.updateConfiguration(&pb.ConfigurationUpdate{Group: &pb.GroupDescriptor{GroupId: 1, ConfigurationVersion: 3, Members: fourVoters}}))
	require.EqualValues(t, 1, s.Partitions[1].OutgoingReplicaId)

	// The removal of replica 1 is on its way when the server of replica 2 fails, so that one is to leave instead.
	require.NoError(t, s.moveReplica(&pb.ReplicaMove{PartitionId: 1, ExpectedConfigurationVersion: 3, OutgoingReplicaId: 2}))
	require.NoError(t, s.updateConfiguration(&pb.ConfigurationUpdate{Group: &pb.GroupDescriptor{GroupId: 1, ConfigurationVersion: 4, Members: fourVoters[1:]}}))
	require.Zero(t, s.Partitions[1].OutgoingReplicaId, "a second removal would leave two voters")
}

// drawCommand draws from few ids, so that many commands are valid and many are obsolete.
func drawCommand(t *rapid.T, s *State) *pb.ManagerCommand {
	drawID := func(maximum uint64) uint64 { return rapid.Uint64Range(0, maximum).Draw(t, "id") }
	partitionID, fileSystemID := drawID(s.Counters.PartitionId), s.Counters.FileSystemId
	record, command := s.Partitions[partitionID], new(pb.ManagerCommand)
	switch drawID(11) {
	case 0, 1:
		command.Operation = &pb.ManagerCommand_CreatePartition{CreatePartition: &pb.PartitionCreation{FileSystemId: fileSystemID,
			StoreIds: rapid.Permutation([]uint64{1, 2, 3, 4}).Draw(t, "stores")[:3], IsRoot: s.FileSystems[fileSystemID] != nil && s.FileSystems[fileSystemID].Route == nil}}
	case 2, 3:
		command.Operation = &pb.ManagerCommand_ActivatePartitions{ActivatePartitions: &pb.PartitionActivation{FileSystemId: fileSystemID,
			PartitionIds: []uint64{s.Counters.PartitionId, partitionID}[:1+drawID(1)]}}
	case 4:
		command.Operation = &pb.ManagerCommand_RaiseLimit{RaiseLimit: &pb.LimitRaise{PartitionId: partitionID, ExpectedLimit: record.GetAllocationLimit()}}
	case 5:
		command.Operation = &pb.ManagerCommand_AbandonPartition{AbandonPartition: partitionID}
	case 6:
		command.Operation = &pb.ManagerCommand_MoveReplica{MoveReplica: &pb.ReplicaMove{PartitionId: partitionID,
			ExpectedConfigurationVersion: record.GetGroup().GetConfigurationVersion(), IncomingStoreId: drawID(5), OutgoingReplicaId: drawID(4)}}
	case 7:
		if group := record.GetGroup().CloneVT(); group != nil {
			if group.ConfigurationVersion++; record.Incoming != nil {
				group.Members = append(group.Members, &pb.GroupMember{ReplicaId: record.Incoming.ReplicaId, StoreId: record.Incoming.StoreId})
			} else {
				group.Members = group.Members[1:]
			}
			command.Operation = &pb.ManagerCommand_UpdateConfiguration{UpdateConfiguration: &pb.ConfigurationUpdate{Group: group, IsDurable: drawID(1) == 0}}
		}
	case 8:
		command.Operation = &pb.ManagerCommand_RegisterServer{RegisterServer: &pb.ServerRecord{StoreId: drawID(6),
			Name: fmt.Sprint("server-", drawID(5)), Address: fmt.Sprint("host:", drawID(9))}}
	case 9:
		command.Operation = &pb.ManagerCommand_SetServerState{SetServerState: &pb.ServerStateChange{StoreId: drawID(6), State: pb.ServerState(drawID(4))}}
	case 10:
		command.Operation = &pb.ManagerCommand_CreateFileSystem{CreateFileSystem: newCreateRequest(drawID(1000))}
	case 11:
		command.Operation = &pb.ManagerCommand_DeleteFileSystem{DeleteFileSystem: &pb.FileSystemRequest{Name: "show", RequestId: drawID(1000)}}
	}
	return command
}

func restoreCopy(t require.TestingT, s *State) *State {
	encoded, err := s.GetCheckpoint().MarshalVT()
	require.NoError(t, err)
	restored, err := Read(bytes.NewReader(encoded))
	require.NoError(t, err)
	return restored
}

func TestRandomCommandsKeepInvariantsAcrossCheckpoints(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, replica := newTestState(t), newTestState(t)
		for range 60 {
			command := drawCommand(t, s)
			replica = restoreCopy(t, replica)
			_, replicaError := replica.Apply(command.CloneVT())
			_, err := s.Apply(command)
			require.Equal(t, fmt.Sprint(err), fmt.Sprint(replicaError))
			require.True(t, maps.EqualFunc(s.Partitions, replica.Partitions, (*pb.PartitionRecord).EqualVT))
			require.True(t, maps.EqualFunc(s.Servers, replica.Servers, func(a, b *Server) bool {
				return a.Record.EqualVT(b.Record) && maps.Equal(a.Partitions, b.Partitions) && maps.Equal(a.Deletions, b.Deletions)
			}))
			for id, record := range s.Partitions {
				if record.Start != 0 {
					require.True(t, record.End == 0 || record.End == record.AllocationLimit, "partition %d may issue numbers outside its range", id)
					require.True(t, newRouteEntry(record).EqualVT(s.FileSystems[record.FileSystemId].Route.GetPartition(id)))
				}
				for _, member := range listReplicas(record) {
					require.Less(t, s.Servers[member.StoreId].Deletions[id], member.ReplicaId, "a replica in use is scheduled for deletion")
				}
			}
		}
	})
}

func TestRebuildRefusesAGapWhileAServerIsSilent(t *testing.T) {
	s := newTestState(t)
	for id := uint64(2); id <= 3; id++ {
		require.NoError(t, s.createPartition(&pb.PartitionCreation{FileSystemId: 1, StoreIds: []uint64{1, 2, 3}}))
		require.NoError(t, s.activatePartitions(&pb.PartitionActivation{FileSystemId: 1, PartitionIds: []uint64{id}}))
	}
	inventory := &pb.ServerInventory{Server: s.Servers[1].Record}
	for _, id := range []uint64{1, 3} {
		inventory.Replicas = append(inventory.Replicas, &pb.InventoryReplica{Group: s.Partitions[id].Group, Assignment: s.GetAssignment(s.Partitions[id])})
	}
	_, err := Rebuild(Evidence{Inventories: []*pb.ServerInventory{inventory}})
	require.ErrorContains(t, err, "inode numbers 101 to 200")

	command, err := Rebuild(Evidence{Inventories: []*pb.ServerInventory{inventory}, IsComplete: true})
	require.NoError(t, err)
	_, err = s.Apply(command)
	require.ErrorIs(t, err, ErrObsolete)
	rebuilt := New()
	_, err = rebuilt.Apply(command)
	require.NoError(t, err)
	require.EqualValues(t, 1, rebuilt.FileSystems[1].Route.Lookup(200).PartitionId)
	require.Greater(t, rebuilt.Partitions[3].AllocationFloor, s.Partitions[3].AllocationLimit)
	require.Greater(t, rebuilt.FileSystems[1].Route.Version(), s.FileSystems[1].Route.Version())
}

func FuzzRead(f *testing.F) {
	seed, err := newTestState(f).GetCheckpoint().MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if s, err := Read(bytes.NewReader(encoded)); err == nil {
			require.Len(t, s.GetCheckpoint().Partitions, len(s.Partitions))
		}
	})
}

func TestLateAttemptDoesNotUndoALaterChange(t *testing.T) {
	s := newTestState(t)
	require.NoError(t, s.createFileSystem(newCreateRequest(1)))
	for _, attempt := range []uint64{2, 3, 2} {
		require.NoError(t, s.setFileSystem(&pb.FileSystemRequest{Name: "show", RequestId: attempt, Settings: &pb.FileSystemSettings{OpenPartitions: uint32(attempt)}}))
	}
	require.EqualValues(t, 3, s.FileSystemsByName["show"].Record.Settings.OpenPartitions)

	drain := &pb.ServerStateChange{StoreId: 4, State: pb.ServerState_SERVER_STATE_DRAINING, RequestId: 4}
	for _, change := range []*pb.ServerStateChange{drain, {StoreId: 4, State: pb.ServerState_SERVER_STATE_ACTIVE, RequestId: 5}, drain} {
		require.NoError(t, s.setServerState(change))
	}
	require.Equal(t, pb.ServerState_SERVER_STATE_ACTIVE, s.Servers[4].Record.State)
}

func TestFirstOfCommandAndStoredReplyDecidesARequest(t *testing.T) {
	s := newTestState(t)
	refusal := &pb.ManagerReply{Code: pb.ManagerCode_MANAGER_CODE_NOT_FOUND}
	require.NoError(t, s.createFileSystem(newCreateRequest(1)))
	require.ErrorIs(t, s.storeReply(&pb.StoredReply{RequestId: 1, Reply: refusal}), ErrObsolete)
	require.NoError(t, s.storeReply(&pb.StoredReply{RequestId: 2, Reply: refusal}))
	require.ErrorIs(t, s.storeReply(&pb.StoredReply{RequestId: 2, Reply: &pb.ManagerReply{}}), ErrObsolete)

	s, err := Restore(s.GetCheckpoint())
	require.NoError(t, err)
	require.Equal(t, refusal, s.FindReply(2))
	_, err = s.Apply(&pb.ManagerCommand{Operation: &pb.ManagerCommand_DeleteFileSystem{DeleteFileSystem: &pb.FileSystemRequest{Name: "show", RequestId: 2}}})
	require.ErrorIs(t, err, ErrObsolete)
	require.Len(t, s.FileSystems, 1)
}

func TestResetSupersedesAnUnreportedRecovery(t *testing.T) {
	s := newTestState(t)
	forced := s.Partitions[1].Group.CloneVT()
	forced.Members, forced.ConfigurationVersion = forced.Members[:1], multiraft.GetNextRecoveryVersion(forced)-1
	require.NoError(t, s.updateConfiguration(&pb.ConfigurationUpdate{Group: forced, IsDurable: true}))
	require.NoError(t, s.resetPartition(&pb.ReplicaMove{PartitionId: 1, ExpectedConfigurationVersion: forced.ConfigurationVersion, IncomingStoreId: 4}))
	forced.ConfigurationVersion += 3
	require.ErrorIs(t, s.updateConfiguration(&pb.ConfigurationUpdate{Group: forced}), ErrObsolete)
}

func TestRebuildRefusesWhileServersRunOnEmptyDirectories(t *testing.T) {
	s := newTestState(t)
	replaced, temporary := s.Servers[1].Record.CloneVT(), s.Servers[1].Record.CloneVT()
	replaced.State, temporary.StoreId = pb.ServerState_SERVER_STATE_REPLACED, 9
	evidence := Evidence{IsComplete: true, Inventories: []*pb.ServerInventory{{Server: temporary}},
		Catalog: &pb.ManagerCheckpoint{Servers: []*pb.ServerRecord{replaced, temporary}, FileSystems: []*pb.FileSystemRecord{s.FileSystems[1].Record}}}
	_, err := Rebuild(evidence)
	require.ErrorContains(t, err, `no server that answered has file system "show"`)
	evidence.LostServers = []string{replaced.Name}
	_, err = Rebuild(evidence)
	require.NoError(t, err)
}

func TestRebuildConcludesNothingFromAReplicaWithUnappliedEntries(t *testing.T) {
	s := newTestState(t)
	replica := &pb.InventoryReplica{Group: s.Partitions[1].Group, HasUnappliedEntries: true}
	evidence := Evidence{Catalog: &pb.ManagerCheckpoint{}}
	for _, storeID := range []uint64{1, 2} {
		evidence.Inventories = append(evidence.Inventories, &pb.ServerInventory{Server: s.Servers[storeID].Record, Replicas: []*pb.InventoryReplica{replica}})
	}
	_, err := Rebuild(evidence)
	require.ErrorContains(t, err, "the range of partition 1 is unknown")

	replica.Assignment, replica.AwaitsLoad = s.GetAssignment(s.Partitions[1]), true
	command, err := Rebuild(evidence)
	require.NoError(t, err)
	rebuilt := New()
	_, err = rebuilt.Apply(command)
	require.NoError(t, err)
	require.Len(t, rebuilt.FileSystems, 1)
}

func TestRebuildDeletesOnlyGroupsThatAreKnownToBeEmpty(t *testing.T) {
	s := newTestState(t)
	require.NoError(t, s.createPartition(&pb.PartitionCreation{FileSystemId: 1, StoreIds: []uint64{1, 2, 3}}))
	isDeleted := func(areEmpty ...bool) bool {
		evidence := Evidence{IsComplete: len(areEmpty) == 3}
		for index, isEmpty := range areEmpty {
			evidence.Inventories = append(evidence.Inventories, &pb.ServerInventory{Server: s.Servers[uint64(index+1)].Record, Replicas: []*pb.InventoryReplica{
				{Group: s.Partitions[1].Group, Assignment: s.GetAssignment(s.Partitions[1])}, {Group: s.Partitions[2].Group, IsEmpty: isEmpty}}})
		}
		command, err := Rebuild(evidence)
		require.NoError(t, err)
		rebuilt := New()
		_, err = rebuilt.Apply(command)
		require.NoError(t, err)
		return rebuilt.Servers[1].Deletions[2] != 0
	}
	require.True(t, isDeleted(true, true, true))
	require.False(t, isDeleted(true, true, false))
	require.False(t, isDeleted(true, true))
}

func TestUnfinishedDeletionReservesItsNameAcrossACheckpoint(t *testing.T) {
	s := newTestState(t)
	s.Counters.ClusterVersion = 3
	require.NoError(t, s.deleteFileSystem(&pb.FileSystemRequest{Name: "show", RequestId: 101}))
	s = restoreCopy(t, s)
	require.ErrorIs(t, s.createFileSystem(newCreateRequest(102)), ErrExists)
	require.NoError(t, s.deleteFileSystem(&pb.FileSystemRequest{Name: "show", RequestId: 103, ExpectedId: 1}))
	s.finishDeletion(1)
	require.NoError(t, s.createFileSystem(newCreateRequest(102)))
	require.NoError(t, s.deleteFileSystem(&pb.FileSystemRequest{Name: "show", RequestId: 103}))
	require.Len(t, s.FileSystems, 1, "a late attempt of the repetition has no effect")
}
