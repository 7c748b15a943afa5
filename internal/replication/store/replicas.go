package store

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// ReplicaSpec describes a new replica.
type ReplicaSpec struct {
	ReplicaID  uint64
	Descriptor *pb.GroupDescriptor
	// Index and Term position the empty initial state of an initial voter, whose hard state starts with
	// Term and commit index Index. Both are 0 for a learner that awaits a snapshot.
	Index, Term uint64
}

// Replicas returns the replicas in the order of their group ids.
func (s *Store) Replicas() []*Replica {
	replicas := s.listReplicas()
	slices.SortFunc(replicas, func(a, b *Replica) int { return cmp.Compare(a.groupID, b.groupID) })
	return replicas
}

func (s *Store) listReplicas() []*Replica {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.AppendSeq(make([]*Replica, 0, len(s.replicas)), maps.Values(s.replicas))
}

// GetReplica returns the replica of a group, or nil.
func (s *Store) GetReplica(groupID uint64) *Replica {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.replicas[groupID]
}

// CreateReplicas creates replicas and waits until they are durable. The result is parallel to specs. It
// holds the existing replica if that has the same id, and nil if the id is deleted or lower than that of
// the existing replica. An existing replica with a lower id is deleted.
func (s *Store) CreateReplicas(specs []ReplicaSpec) ([]*Replica, error) {
	for _, spec := range specs {
		if spec.ReplicaID == 0 || spec.Descriptor == nil {
			return nil, fmt.Errorf("create replica %d of group %d: a non-zero replica id and a descriptor are required",
				spec.ReplicaID, spec.Descriptor.GetGroupId())
		}
	}
	replicas := make([]*Replica, len(specs))
	s.mutex.Lock()
	s.log.Pause()
	for i, spec := range specs {
		replicas[i] = s.createReplicaLocked(spec)
	}
	s.log.Resume()
	s.mutex.Unlock()
	if err := s.log.Flush(); err != nil {
		return nil, err
	}
	return replicas, nil
}

func (s *Store) createReplicaLocked(spec ReplicaSpec) *Replica {
	groupID := spec.Descriptor.GetGroupId()
	existing := s.replicas[groupID]
	switch {
	case spec.ReplicaID <= s.tombstones[groupID]:
		return nil
	case existing == nil:
	case existing.replicaID == spec.ReplicaID:
		return existing
	case existing.replicaID > spec.ReplicaID:
		return nil
	default:
		s.deleteReplicaLocked(groupID, existing.replicaID)
	}
	r := &Replica{
		store:      s,
		groupID:    groupID,
		replicaID:  spec.ReplicaID,
		state:      HardState{Term: spec.Term, Commit: spec.Index},
		descriptor: spec.Descriptor,
		checkpoint: &pb.StoredCheckpoint{Index: spec.Index, Term: spec.Term, Group: spec.Descriptor},
		log:        raftLog{offset: spec.Index, offsetTerm: spec.Term},
	}
	r.saveStateLocked(true, nil)
	s.replicas[groupID] = r
	return r
}

// DeleteReplica deletes the replicas of a group with ids up to replicaID, now and in the future, and
// waits until that is durable. Their disk space is freed in the background.
func (s *Store) DeleteReplica(groupID, replicaID uint64) error {
	s.mutex.Lock()
	s.deleteReplicaLocked(groupID, replicaID)
	s.mutex.Unlock()
	return s.log.Flush()
}

// FreeCheckpoint removes the checkpoint file of a replica with an id up to replicaID, without a write to the WAL. The replica
// must be one that DeleteReplica may delete: if the process restarts before that call, it is damaged.
func (s *Store) FreeCheckpoint(groupID, replicaID uint64) error {
	var stored *pb.StoredCheckpoint
	if r := s.GetReplica(groupID); r != nil && r.replicaID <= replicaID {
		stored, _ = r.getStoredCheckpoint() // The file of a deleted replica is not needed either.
	} else if deleted, found := s.deletedCheckpoints.Load(groupID); found {
		stored = deleted.(*pb.StoredCheckpoint)
	}
	if stored.GetFileId() == 0 {
		return nil
	}
	return s.config.FileSystem.RemoveAll(s.getCheckpointPath(stored))
}

func (s *Store) deleteReplicaLocked(groupID, replicaID uint64) {
	if replicaID <= s.tombstones[groupID] {
		return
	}
	s.tombstones[groupID] = replicaID
	var done func()
	if r := s.replicas[groupID]; r != nil && r.replicaID <= replicaID {
		delete(s.replicas, groupID)
		r.mutex.Lock()
		r.isDeleted = true
		r.log.compact(r.log.getLastIndex())
		checkpoint := r.checkpoint
		r.mutex.Unlock()
		s.deletedCheckpoints.Store(groupID, checkpoint)
		done = func() {
			s.deletedCheckpoints.CompareAndDelete(groupID, checkpoint)
			s.removeCheckpointFile(checkpoint)
		}
	}
	tombstone := &pb.StoredTombstone{GroupId: groupID, ReplicaId: replicaID}
	s.log.Append(encodeStoreRecord(&pb.StoreRecord{Tombstones: []*pb.StoredTombstone{tombstone}}), done)
}

// IsDeleted reports whether a tombstone covers a replica.
func (s *Store) IsDeleted(groupID, replicaID uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	deletedID, hasTombstone := s.tombstones[groupID]
	return hasTombstone && replicaID <= deletedID
}

// IsReplicaDeleted reports whether replicaID of groupID has a tombstone, or a successor in this store.
func (s *Store) IsReplicaDeleted(groupID, replicaID uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.replicas[groupID]
	return replicaID <= s.tombstones[groupID] || current != nil && replicaID < current.replicaID
}
