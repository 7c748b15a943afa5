package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// checkpointNameFormat has the group id, the index and the file id.
const checkpointNameFormat = "%d-%d-%x.checkpoint"

// Checkpoint describes an image of a state machine.
type Checkpoint struct {
	Index, Term uint64
	// Descriptor is the descriptor as of Index.
	Descriptor *pb.GroupDescriptor
}

func newCheckpoint(stored *pb.StoredCheckpoint) Checkpoint {
	return Checkpoint{Index: stored.Index, Term: stored.Term, Descriptor: stored.Group}
}

func getCheckpointName(stored *pb.StoredCheckpoint) string {
	return fmt.Sprintf(checkpointNameFormat, stored.Group.GroupId, stored.Index, stored.FileId)
}

func (s *Store) getCheckpointPath(stored *pb.StoredCheckpoint) string {
	return s.getPath(storeDirectory, checkpointDirectory, getCheckpointName(stored))
}

// removeCheckpointFile has the cleaner delete a file that no durable record needs, and free its log.
func (s *Store) removeCheckpointFile(stored *pb.StoredCheckpoint) {
	if stored.FileId != 0 {
		s.mutex.Lock()
		s.unusedFiles = append(s.unusedFiles, getCheckpointName(stored))
		s.mutex.Unlock()
	}
	signal(s.wakeUpCleaner)
}

// GetCheckpointSize returns the size of the checkpoint's file, or 0 without one.
func (r *Replica) GetCheckpointSize() int64 {
	stored, _ := r.getStoredCheckpoint() // A deleted replica keeps its last size.
	return int64(stored.FileSize)
}

// getStoredCheckpoint returns the current checkpoint, or the last one and ErrReplicaDeleted.
func (r *Replica) getStoredCheckpoint() (*pb.StoredCheckpoint, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isDeleted {
		return r.checkpoint, ErrReplicaDeleted
	}
	return r.checkpoint, nil
}

// Checkpoint returns the current checkpoint. At first that is the ReplicaSpec's, which has no file.
func (r *Replica) Checkpoint() Checkpoint {
	stored, _ := r.getStoredCheckpoint()
	return newCheckpoint(stored)
}

// OpenCheckpoint returns the current checkpoint and a buffered stream of its verified payload, which
// stays readable if the checkpoint is replaced. The stream is nil for the empty initial state. An error,
// which matches ErrDamaged if the file is missing or altered, fails the store only if failsWithCheckpoint is true.
func (r *Replica) OpenCheckpoint() (Checkpoint, io.ReadCloser, error) {
	for {
		stored, err := r.getStoredCheckpoint()
		if err != nil || stored.FileId == 0 {
			return newCheckpoint(stored), nil, err
		}
		if reader, err := r.openCheckpointFile(stored); !errors.Is(err, ErrCheckpointObsolete) {
			return newCheckpoint(stored), reader, err
		}
	}
}

// failsWithCheckpoint reports whether an unusable checkpoint fails a store with replicaCount replicas. It does on a
// manager, which rejoins only as a new store.
func (s *Store) failsWithCheckpoint(replicaCount int) bool {
	return replicaCount == 1 && !s.config.SurvivesLastReplica
}

func (r *Replica) openCheckpointFile(stored *pb.StoredCheckpoint) (io.ReadCloser, error) {
	s := r.store
	path := s.getCheckpointPath(stored)
	fail := func(err error) error {
		err = fmt.Errorf("read checkpoint %q: %w", path, err)
		if s.failsWithCheckpoint(len(s.listReplicas())) {
			s.log.Fail(err)
		}
		return err
	}
	file, err := s.config.FileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		if current, deletedErr := r.getStoredCheckpoint(); deletedErr != nil || current != stored {
			return nil, ErrCheckpointObsolete
		}
		return nil, fail(classifyMissing(err))
	}
	if err != nil {
		return nil, err
	}
	reader := &checkpointReader{file: file, fileID: stored.FileId, fail: fail}
	if err := reader.readHeader(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return reader, nil
}

// CheckpointFile is a durable checkpoint that is not yet in use.
type CheckpointFile struct {
	Checkpoint
	replica    *Replica
	stored     *pb.StoredCheckpoint
	isConsumed atomic.Bool
}

// Size returns the length of the file in bytes.
func (f *CheckpointFile) Size() int64 { return int64(f.stored.FileSize) }

// WriteCheckpoint lets write stream a payload, either local state or a received snapshot, into a synced
// file. Pass the result to CommitCheckpoint or InstallCheckpoint, or Discard it. An error, such as a full
// disk, leaves no file and does not fail the store. The caller limits the rate.
func (r *Replica) WriteCheckpoint(checkpoint Checkpoint, write func(io.Writer) error) (*CheckpointFile, error) {
	if checkpoint.Descriptor == nil || checkpoint.Descriptor.GroupId != r.groupID {
		return nil, fmt.Errorf("a checkpoint of group %d has no descriptor of that group", r.groupID)
	}
	s := r.store
	if err := s.Err(); err != nil {
		return nil, err
	}
	stored := &pb.StoredCheckpoint{Index: checkpoint.Index, Term: checkpoint.Term, Group: checkpoint.Descriptor, FileId: newRandomID()}
	path := s.getCheckpointPath(stored)
	size, err := s.writeCheckpointFile(path, stored, write)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("write checkpoint %q: %w", path, err), s.config.FileSystem.RemoveAll(path))
	}
	stored.FileSize = uint64(size)
	return &CheckpointFile{Checkpoint: checkpoint, replica: r, stored: stored}, nil
}

func (s *Store) writeCheckpointFile(path string, stored *pb.StoredCheckpoint, write func(io.Writer) error) (size int64, err error) {
	file, err := s.config.FileSystem.Create(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	writer := &checkpointWriter{file: file, fileID: stored.FileId}
	if err := writer.writeFile(stored, write); err != nil {
		return 0, err
	}
	return writer.offset, s.config.FileSystem.SyncDirectory(s.getPath(storeDirectory, checkpointDirectory))
}

// Open streams the payload, as OpenCheckpoint does. After the file was discarded or replaced it may
// return ErrCheckpointObsolete.
func (f *CheckpointFile) Open() (io.ReadCloser, error) { return f.replica.openCheckpointFile(f.stored) }

// Discard deletes the file in the background, unless it was committed or installed.
func (f *CheckpointFile) Discard() {
	if !f.isConsumed.Swap(true) {
		f.replica.store.removeCheckpointFile(f.stored)
	}
}

// CommitCheckpoint makes a checkpoint of locally applied state current, and keeps the log. It does not
// block. After an error, such as ErrCheckpointObsolete, the file is discarded.
func (r *Replica) CommitCheckpoint(file *CheckpointFile) error {
	defer file.Discard()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.checkReplacementLocked(file); err != nil {
		return err
	}
	if file.Index == r.checkpoint.Index && file.Descriptor.ConfigurationVersion <= r.checkpoint.Group.ConfigurationVersion {
		return ErrCheckpointObsolete
	}
	if file.Index > r.log.getLastIndex() || r.log.getTerm(file.Index) != file.Term {
		return fmt.Errorf("the log of group %d has no entry %d in term %d to checkpoint", r.groupID, file.Index, file.Term)
	}
	r.replaceCheckpointLocked(file, false, nil)
	return nil
}

// InstallCheckpoint atomically replaces the log with a received snapshot and stores state. It does not
// block. done is as in Append. After an error the file is discarded, and done does not run.
func (r *Replica) InstallCheckpoint(file *CheckpointFile, state HardState, done func()) error {
	defer file.Discard()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.checkReplacementLocked(file); err != nil {
		return err
	}
	r.log = raftLog{offset: file.Index, offsetTerm: file.Term}
	r.updateStateLocked(state, file.Index)
	if r.state.Term < file.Term {
		r.state.Term, r.state.Vote = file.Term, 0
	}
	r.replaceCheckpointLocked(file, true, done)
	return nil
}

func (r *Replica) checkReplacementLocked(file *CheckpointFile) error {
	switch {
	case r.isDeleted:
		return ErrReplicaDeleted
	case file.replica != r:
		return fmt.Errorf("the checkpoint was not written for replica %d of group %d", r.replicaID, r.groupID)
	case file.isConsumed.Load() || file.Index < r.checkpoint.Index:
		return ErrCheckpointObsolete
	}
	return nil
}

func (r *Replica) replaceCheckpointLocked(file *CheckpointFile, resetsLog bool, done func()) {
	file.isConsumed.Store(true)
	previous := r.checkpoint
	r.checkpoint, r.nextOffer = file.stored, time.Time{}
	r.updateDescriptorLocked(file.Descriptor)
	r.state.Commit = max(r.state.Commit, file.Index)
	r.replayBytes = sumLogBytes(r.log.getReferencesAfter(file.Index))
	r.saveStateLocked(resetsLog, func() {
		r.store.removeCheckpointFile(previous)
		if done != nil {
			done()
		}
	})
}
