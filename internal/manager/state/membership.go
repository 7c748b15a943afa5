package state

import (
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func (s *State) scheduleDeletion(partitionID uint64, member *pb.GroupMember) {
	server := s.Servers[member.StoreId]
	if server.Record.State != pb.ServerState_SERVER_STATE_REMOVED {
		server.Deletions[partitionID] = max(server.Deletions[partitionID], member.ReplicaId)
		s.changes.Servers = append(s.changes.Servers, member.StoreId)
	}
}

func (s *State) deletePartition(record *pb.PartitionRecord) {
	for _, member := range listReplicas(record) {
		s.scheduleDeletion(record.Id, member)
	}
	s.putPartition(record.Id, nil)
}

func (s *State) confirmDeletion(deletion *pb.ReplicaDeletion) error {
	server := s.Servers[deletion.StoreId]
	if server == nil || server.Deletions[deletion.PartitionId] > deletion.ReplicaId {
		return ErrObsolete
	}
	delete(server.Deletions, deletion.PartitionId)
	return nil
}

// cancelMove modifies a record that has not been stored yet. An incoming replica outside the
// recorded configuration can be deleted at once: a promotion is ordered only for a recorded
// learner, so it has never voted and never will. A recorded learner is removed like any member.
func (s *State) cancelMove(record *pb.PartitionRecord) {
	if record.Incoming != nil && FindReplica(record.Group, record.Incoming.ReplicaId) == nil {
		s.scheduleDeletion(record.Id, record.Incoming)
	}
	record.Incoming, record.OutgoingReplicaId = nil, 0
}

func (s *State) moveReplica(move *pb.ReplicaMove) error {
	old := s.Partitions[move.PartitionId]
	if old == nil || old.Start == 0 || old.Group.ConfigurationVersion != move.ExpectedConfigurationVersion {
		return ErrObsolete
	}
	if move.OutgoingReplicaId != 0 && FindReplica(old.Group, move.OutgoingReplicaId) == nil {
		return ErrObsolete
	}
	target := s.Servers[move.IncomingStoreId]
	if move.IncomingStoreId != 0 {
		if target == nil || target.Record.State != pb.ServerState_SERVER_STATE_ACTIVE {
			return ErrObsolete
		}
		// A new replica would overwrite a retired one before its removal is durable.
		if _, hasReplica := target.Partitions[old.Id]; hasReplica {
			return ErrObsolete
		}
	}
	record := old.CloneVT()
	s.cancelMove(record)
	record.OutgoingReplicaId = move.OutgoingReplicaId
	if target != nil {
		record.Incoming = &pb.GroupMember{ReplicaId: record.NextReplicaId, StoreId: move.IncomingStoreId,
			Address: target.Record.Address, IsLearner: true}
		record.NextReplicaId++
	}
	s.putPartition(record.Id, record)
	return nil
}

// updateConfiguration records the configuration that a leader reported. The members that it lacks
// are deleted only when a majority of it has durably applied it: until then a restarted voter could
// fall back to a configuration that needs their votes.
func (s *State) updateConfiguration(update *pb.ConfigurationUpdate) error {
	old := s.Partitions[update.Group.GetGroupId()]
	if old == nil || old.Start == 0 || update.Group.GetConfigurationVersion() < old.Group.ConfigurationVersion {
		return ErrObsolete
	}
	record := old.CloneVT()
	if update.Group.ConfigurationVersion > old.Group.ConfigurationVersion {
		if err := s.replaceMembers(record, update.Group); err != nil {
			return err
		}
	}
	if update.IsDurable {
		for _, member := range record.Retired {
			s.scheduleDeletion(record.Id, member)
		}
		record.Retired = nil
	}
	if slices.EqualFunc(ListVoters(old.Group), ListVoters(record.Group), (*pb.GroupMember).EqualVT) {
		s.putPartition(record.Id, record)
		return nil
	}
	return s.publishRoute(s.FileSystems[record.FileSystemId], record)
}

// replaceMembers modifies a record that has not been stored yet.
func (s *State) replaceMembers(record *pb.PartitionRecord, group *pb.GroupDescriptor) error {
	isUnknown := func(member *pb.GroupMember) bool { return s.Servers[member.GetStoreId()] == nil }
	if len(group.Members) == 0 || slices.ContainsFunc(group.Members, isUnknown) {
		return ErrInvalid
	}
	isMoveObsolete := false
	for _, member := range record.Group.Members {
		if FindReplica(group, member.ReplicaId) == nil {
			record.Retired = append(record.Retired, member)
			// The removal of a cancelled move can commit after another was planned, which counted on that voter.
			isMoveObsolete = isMoveObsolete || !member.IsLearner && member.ReplicaId != record.OutgoingReplicaId
		}
	}
	record.Group.Members, record.Group.ConfigurationVersion = group.CloneVT().Members, group.ConfigurationVersion
	s.updateAddresses(record)
	isRemaining := func(member *pb.GroupMember) bool { return FindReplica(group, member.ReplicaId) != nil }
	if !slices.ContainsFunc(record.InitialGroup.GetMembers(), isRemaining) {
		record.InitialGroup = nil
	}
	for _, member := range group.Members {
		record.NextReplicaId = max(record.NextReplicaId, member.ReplicaId+1)
	}
	if record.Incoming != nil {
		isIncoming := func(member *pb.GroupMember) bool { return member.ReplicaId == record.Incoming.ReplicaId }
		if slices.ContainsFunc(record.Retired, isIncoming) {
			record.Incoming, record.OutgoingReplicaId = nil, 0
		} else if slices.ContainsFunc(ListVoters(group), isIncoming) {
			record.Incoming = nil
		}
	}
	if isMoveObsolete || FindReplica(group, record.OutgoingReplicaId) == nil {
		record.OutgoingReplicaId = 0
	}
	return nil
}
