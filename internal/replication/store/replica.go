package store

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// maxCacheBytes bounds the durable entries that a replica keeps in memory.
	maxCacheBytes = 4 << 20
	// maxPooledBufferSize bounds a buffer that is reused for encoding.
	maxPooledBufferSize = 1 << 20
)

// HardState is raftpb.HardState without pointers. As an argument, the zero value means "unchanged".
type HardState struct{ Term, Vote, Commit uint64 }

// Replica is the stored state of one Raft replica. It implements raft.Storage and is safe for concurrent
// use. Descriptors and entries that are passed in or returned are shared, and must not be modified.
type Replica struct {
	store     *Store
	groupID   uint64
	replicaID uint64

	mutex      sync.Mutex
	isDeleted  bool
	state      HardState // checkpoint.Index <= Commit <= log.getLastIndex()
	descriptor *pb.GroupDescriptor
	checkpoint *pb.StoredCheckpoint // immutable; log.offset <= Index
	log        raftLog
	// replayBytes is the size of the entries after the checkpoint.
	replayBytes int64
	retainAfter uint64
	// appliedIndex is the last entry that may leave the cache for its size. At zero, any may.
	appliedIndex uint64
	// stateSegment and stateBytes describe the latest pb.StoredReplica.
	stateSegment uint32
	stateBytes   int32
	// nextOffer is the earliest time at which NextCheckpoint returns this replica.
	nextOffer time.Time
}

var _ raft.Storage = (*Replica)(nil)

// GroupID returns the id of the replica's group.
func (r *Replica) GroupID() uint64 { return r.groupID }

// ReplicaID returns the Raft node id.
func (r *Replica) ReplicaID() uint64 { return r.replicaID }

// NewConfState returns the Raft configuration of a descriptor.
func NewConfState(descriptor *pb.GroupDescriptor) *raftpb.ConfState {
	state := &raftpb.ConfState{}
	isJoint := slices.ContainsFunc(descriptor.GetMembers(), (*pb.GroupMember).GetIsOutgoing)
	for _, member := range descriptor.GetMembers() {
		if member.IsLearner {
			state.Learners = append(state.Learners, member.ReplicaId)
			continue
		}
		if !member.IsOutgoing {
			state.Voters = append(state.Voters, member.ReplicaId)
		}
		if isJoint && !member.IsIncoming {
			state.VotersOutgoing = append(state.VotersOutgoing, member.ReplicaId)
		}
	}
	return raftpb.EnsureConfState(state)
}

// InitialState implements raft.Storage. The commit index is at least the checkpoint's index, and the
// configuration is the checkpoint's, or empty at index 0.
func (r *Replica) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state := r.state
	var descriptor *pb.GroupDescriptor
	if r.checkpoint.Index > 0 {
		descriptor = r.checkpoint.Group
	}
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}, NewConfState(descriptor), nil
}

// Term implements raft.Storage.
func (r *Replica) Term(index uint64) (uint64, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case index < r.log.offset:
		return 0, raft.ErrCompacted
	case index > r.log.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return r.log.getTerm(index), nil
}

// LastIndex implements raft.Storage.
func (r *Replica) LastIndex() (uint64, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.log.getLastIndex(), nil
}

// FirstIndex implements raft.Storage. It rises in the background, never past Checkpoint().Index+1.
func (r *Replica) FirstIndex() (uint64, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.log.offset + 1, nil
}

// Snapshot implements raft.Storage. It returns the metadata of the checkpoint, with the encoded
// descriptor as the data.
func (r *Replica) Snapshot() (*raftpb.Snapshot, error) {
	checkpoint := r.Checkpoint()
	data, err := checkpoint.Descriptor.MarshalVT()
	metadata := &raftpb.SnapshotMetadata{Index: &checkpoint.Index, Term: &checkpoint.Term, ConfState: NewConfState(checkpoint.Descriptor)}
	return &raftpb.Snapshot{Data: data, Metadata: metadata}, err
}

// Append stores a hard state, and entries that replace all from their first index on. It does not block,
// and its effect is visible at once.
//
// done, unless nil, runs when this write and all earlier ones are durable. The callbacks of a store run
// one at a time, in order and never inline, and must not call a method that waits for the disk. They do
// not run after the store has failed, or for a write to a deleted replica, which is ignored.
//
// A change of only the commit index causes no write; it is saved with the replica's next one.
func (r *Replica) Append(state HardState, entries []*raftpb.Entry, done func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isDeleted {
		return
	}
	for len(entries) > 0 && entries[0].GetIndex() <= r.checkpoint.Index {
		entries = entries[1:]
	}
	previous, keptIndex := r.state, r.log.getLastIndex()
	if len(entries) > 0 {
		if keptIndex = entries[0].GetIndex() - 1; keptIndex > r.log.getLastIndex() {
			r.store.log.Fail(fmt.Errorf("append entry %d to group %d, whose last index is %d", keptIndex+1, r.groupID, r.log.getLastIndex()))
			return
		}
	}
	r.updateStateLocked(state, keptIndex+uint64(len(entries)))
	if len(entries) > 0 || r.state.Term != previous.Term || r.state.Vote != previous.Vote {
		r.writeEntriesLocked(keptIndex, entries, done)
	} else if done != nil {
		r.store.log.Notify(done)
	}
}

func (r *Replica) updateStateLocked(state HardState, lastIndex uint64) {
	if state != (HardState{}) {
		r.state.Term, r.state.Vote = state.Term, state.Vote
	}
	r.state.Commit = min(max(r.state.Commit, state.Commit), lastIndex)
}

func (r *Replica) writeEntriesLocked(keptIndex uint64, entries []*raftpb.Entry, done func()) {
	s, log := r.store, &r.log
	if keptIndex < log.getLastIndex() {
		r.replayBytes -= sumLogBytes(log.getReferencesAfter(keptIndex))
		log.truncate(keptIndex)
	}
	buffer := s.recordBuffers.Get().(*[]byte)
	*buffer, log.references = encodeEntries(*buffer, recordAppend, r.getHeaderLocked(keptIndex+1), entries, log.references)
	added := log.getReferencesAfter(keptIndex)
	addPosition(added, s.log.Append(*buffer, done))
	if cap(*buffer) <= maxPooledBufferSize {
		s.recordBuffers.Put(buffer)
	}

	size := sumLogBytes(added)
	if threshold := r.getCheckpointThresholdLocked(); r.replayBytes < threshold && r.replayBytes+size >= threshold {
		signal(s.wakeUpCheckpoint)
	}
	r.replayBytes += size
	log.cache, log.cacheBytes = append(log.cache, entries...), log.cacheBytes+size
	if log.cacheBytes > maxCacheBytes {
		log.evict(cmp.Or(r.appliedIndex, log.getLastIndex()), s.log.DurableEnd(), maxCacheBytes*3/4)
	}
}

func (r *Replica) getHeaderLocked(firstIndex uint64) entriesHeader {
	return entriesHeader{groupID: r.groupID, replicaID: r.replicaID, state: r.state, firstIndex: firstIndex}
}

// saveStateLocked appends everything but the entries.
func (r *Replica) saveStateLocked(resetsLog bool, done func()) {
	stored := &pb.StoredReplica{
		ReplicaId:  r.replicaID,
		Term:       r.state.Term,
		Vote:       r.state.Vote,
		Commit:     r.state.Commit,
		Checkpoint: r.checkpoint,
		ResetsLog:  resetsLog,
	}
	if r.descriptor != r.checkpoint.Group {
		stored.LatestDescriptor = r.descriptor
	}
	record := encodeStoreRecord(&pb.StoreRecord{Replica: stored})
	r.stateSegment, r.stateBytes = r.store.log.Append(record, done).Segment(), int32(len(record))
}

// ReleaseEntries drops the durable entries up to index from memory. They stay readable from the WAL.
// Those up to appliedIndex may be dropped later, when the cache is full.
func (r *Replica) ReleaseEntries(index, appliedIndex uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.appliedIndex = appliedIndex
	r.log.evict(index, r.store.log.DurableEnd(), 0)
}

// RetainEntries keeps the entries after index, up to a bound, even when a checkpoint covers them, for a
// follower that is receiving a snapshot at index. 0 cancels it.
func (r *Replica) RetainEntries(index uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.retainAfter = index
}

// Descriptor returns the latest descriptor from creation, SetDescriptor or a checkpoint.
func (r *Replica) Descriptor() *pb.GroupDescriptor {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.descriptor
}

// SetDescriptor records that the membership change at index was applied. It raises the stored commit
// index to index, so that a restart applies the change again. A descriptor with a lower configuration
// version is not stored. done is as in Append.
func (r *Replica) SetDescriptor(descriptor *pb.GroupDescriptor, index uint64, done func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isDeleted {
		return
	}
	r.updateDescriptorLocked(descriptor)
	r.state.Commit = min(max(r.state.Commit, index), r.log.getLastIndex())
	r.saveStateLocked(false, done)
}

func (r *Replica) updateDescriptorLocked(descriptor *pb.GroupDescriptor) {
	if descriptor.GetConfigurationVersion() >= r.descriptor.GetConfigurationVersion() {
		r.descriptor = descriptor
	}
}
