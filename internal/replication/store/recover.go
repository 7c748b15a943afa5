package store

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/wal"
)

// recovery rebuilds a store from its WAL. Since the oldest segments are gone, the entries of a replica
// can precede its state, and a copy of its early entries can follow its later ones.
type recovery struct {
	store      *Store
	replicas   map[uint64]*recoveredReplica // by group id
	references []entryReference             // reused for each record
}

type recoveredReplica struct {
	replicaID    uint64
	state        HardState
	stored       *pb.StoredReplica
	stateSegment uint32
	stateBytes   int
	appended     entryRun
	copies       []entryRun
}

// entryRun is a series of entries with consecutive indexes.
type entryRun struct {
	firstIndex uint64
	references []entryReference
}

func (r *entryRun) getEndIndex() uint64 { return r.firstIndex + uint64(len(r.references)) }

// truncate drops the entries from index on.
func (r *entryRun) truncate(index uint64) {
	r.references = r.references[:min(max(index, r.firstIndex), r.getEndIndex())-r.firstIndex]
}

func newRecovery(s *Store) *recovery {
	return &recovery{store: s, replicas: map[uint64]*recoveredReplica{}}
}

func (r *recovery) getReplica(groupID, replicaID uint64) *recoveredReplica {
	replica := r.replicas[groupID]
	if replica == nil || replica.replicaID != replicaID {
		replica = &recoveredReplica{replicaID: replicaID}
		r.replicas[groupID] = replica
	}
	return replica
}

func (r *recovery) applyRecord(position wal.Position, record []byte) error {
	if len(record) == 0 {
		return fmt.Errorf("%w: a record is empty", ErrDamaged)
	}
	switch record[0] {
	case recordAppend, recordCopy:
		return r.applyEntries(position, record)
	case recordStore:
		return r.applyStoreRecord(position, record)
	default:
		return fmt.Errorf("%w: it has a WAL record of type %d", ErrNewerFormat, record[0])
	}
}

func (r *recovery) applyEntries(position wal.Position, record []byte) error {
	header, references, err := decodeEntries(record, r.references[:0])
	if err != nil {
		return err
	}
	r.references = references
	addPosition(references, position)
	replica := r.getReplica(header.groupID, header.replicaID)
	replica.state = header.state
	if len(references) == 0 {
		return nil
	}
	if record[0] == recordCopy {
		replica.copies = append(replica.copies, entryRun{header.firstIndex, slices.Clone(references)})
		return nil
	}
	appended := &replica.appended
	appended.truncate(header.firstIndex)
	if len(appended.references) == 0 {
		appended.firstIndex = header.firstIndex
	} else if header.firstIndex != appended.getEndIndex() {
		return fmt.Errorf("%w: entry %d of group %d follows entry %d", ErrDamaged, header.firstIndex, header.groupID, appended.getEndIndex()-1)
	}
	appended.references = append(appended.references, references...)
	return nil
}

func (r *recovery) applyStoreRecord(position wal.Position, data []byte) error {
	var record pb.StoreRecord
	if err := record.UnmarshalVT(data[1:]); err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	s := r.store
	if stored := record.Replica; stored != nil {
		if stored.GetCheckpoint().GetGroup() == nil {
			return fmt.Errorf("%w: replica %d has no descriptor", ErrDamaged, stored.ReplicaId)
		}
		replica := r.getReplica(stored.Checkpoint.Group.GroupId, stored.ReplicaId)
		replica.state = HardState{stored.Term, stored.Vote, stored.Commit}
		replica.stored, replica.stateSegment, replica.stateBytes = stored, position.Segment(), len(data)
		if stored.ResetsLog {
			replica.appended, replica.copies = entryRun{}, nil
		}
	}
	for _, tombstone := range record.Tombstones {
		s.tombstones[tombstone.GroupId] = tombstone.ReplicaId
		if replica := r.replicas[tombstone.GroupId]; replica != nil && replica.replicaID <= tombstone.ReplicaId {
			delete(r.replicas, tombstone.GroupId)
		}
	}
	for _, metadata := range record.Metadata {
		s.metadata[string(metadata.Key)] = metadata.Value
	}
	for _, witnessed := range record.Witnessed {
		s.witness.stores[witnessed.StoreId] = &witnessedStore{highest: witnessed.Highest, highestOfOtherRun: witnessed.HighestOfOtherRun}
	}
	return nil
}

// finish builds the replicas, and matches their checkpoints with the files.
func (r *recovery) finish() error {
	s := r.store
	names, err := s.config.FileSystem.List(s.getPath(storeDirectory, checkpointDirectory))
	if err != nil {
		return classifyMissing(err)
	}
	isUsed := make(map[string]bool, len(names))
	for groupID, recovered := range r.replicas {
		replica, err := recovered.build(s, groupID)
		if err != nil {
			return fmt.Errorf("%w: replica %d of group %d %w", ErrDamaged, recovered.replicaID, groupID, err)
		}
		s.replicas[groupID] = replica
		if replica.checkpoint.FileId != 0 {
			name := getCheckpointName(replica.checkpoint)
			if _, exists := slices.BinarySearch(names, name); !exists && s.failsWithCheckpoint(len(r.replicas)) {
				return fmt.Errorf("%w: checkpoint file %q is missing", ErrDamaged, name)
			}
			isUsed[name] = true
		}
	}
	s.unusedFiles = slices.DeleteFunc(names, func(name string) bool { return isUsed[name] })
	return nil
}

// joinRuns returns the longest run that ends at the last entry. Copies count only below the first
// appended entry: an append that replaced copied entries is later in the WAL, so it is still there.
func (r *recoveredReplica) joinRuns() entryRun {
	copies := r.copies
	slices.SortFunc(copies, func(a, b entryRun) int { return cmp.Compare(b.getEndIndex(), a.getEndIndex()) })
	firstIndex, parts := r.appended.firstIndex, [][]entryReference{r.appended.references}
	if len(r.appended.references) == 0 && len(copies) > 0 {
		firstIndex = copies[0].getEndIndex()
	}
	for _, run := range copies {
		if run.firstIndex < firstIndex && run.getEndIndex() >= firstIndex {
			run.truncate(firstIndex)
			firstIndex, parts = run.firstIndex, append(parts, run.references)
		}
	}
	slices.Reverse(parts)
	return entryRun{firstIndex, slices.Concat(parts...)}
}

func (r *recoveredReplica) build(s *Store, groupID uint64) (*Replica, error) {
	if r.stored == nil {
		return nil, fmt.Errorf("has entries in term %d but no state", r.state.Term)
	}
	checkpoint, run := r.stored.Checkpoint, r.joinRuns()
	log := raftLog{offset: checkpoint.Index, offsetTerm: checkpoint.Term}
	switch {
	case len(run.references) == 0 || run.getEndIndex() <= checkpoint.Index:
	case run.firstIndex-1 > checkpoint.Index:
		return nil, fmt.Errorf("lacks entries %d to %d", checkpoint.Index+1, run.firstIndex-1)
	case run.firstIndex-1 == checkpoint.Index:
		log.references = run.references
	case run.references[checkpoint.Index-run.firstIndex].term != checkpoint.Term:
		return nil, fmt.Errorf("has an entry %d whose term differs from the checkpoint's term %d", checkpoint.Index, checkpoint.Term)
	default:
		log = raftLog{offset: run.firstIndex, offsetTerm: run.references[0].term, references: run.references[1:]}
	}
	if r.state.Commit > log.getLastIndex() {
		return nil, fmt.Errorf("has commit index %d but last index %d", r.state.Commit, log.getLastIndex())
	}
	return &Replica{
		store:        s,
		groupID:      groupID,
		replicaID:    r.replicaID,
		state:        r.state,
		descriptor:   cmp.Or(r.stored.LatestDescriptor, checkpoint.Group),
		checkpoint:   checkpoint,
		log:          log,
		replayBytes:  sumLogBytes(log.getReferencesAfter(checkpoint.Index)),
		stateSegment: r.stateSegment,
		stateBytes:   int32(r.stateBytes),
	}, nil
}
