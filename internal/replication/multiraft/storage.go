package multiraft

import (
	"errors"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mulberry-render-works/rangefs/internal/replication/store"
)

// logStorage is the raft.Storage of a group. An error that the library would panic on stops only
// this replica.
type logStorage Group

func (s *logStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hardState, confState, err := s.replica.InitialState()
	abortOnError(err, "reading the hard state")
	if s.appliedIndex > 0 {
		confState = store.NewConfState(s.descriptor)
	}
	return hardState, confState, nil
}

// Entries reads the disk only while the replica loads: afterwards, every entry that has not applied is in memory.
func (s *logStorage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low <= s.appliedIndex {
		return s.getAppliedEntries(low, high, maxSize)
	}
	entries, err := s.replica.Entries(low, high, maxSize)
	abortOnError(err, "reading log entries")
	return entries, nil
}

// getAppliedEntries serves a follower. Entries that are only in the WAL count as compacted, with a snapshot that is
// temporarily unavailable, so the library sends nothing and asks again after the follower's next response.
func (s *logStorage) getAppliedEntries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	entries, err := s.replica.GetEntriesFromMemory(low, high, maxSize)
	if errors.Is(err, raft.ErrCompacted) {
		return nil, raft.ErrCompacted
	}
	abortOnError(err, "reading log entries")
	if len(entries) == 0 && s.leadership != nil {
		if entries = s.leadership.readAhead.takeEntries(low, maxSize); entries == nil {
			(*Group)(s).startReadAhead(low)
		}
	}
	if s.isAwaitingEntries = len(entries) == 0; s.isAwaitingEntries {
		return nil, raft.ErrCompacted
	}
	return entries, nil
}

func (s *logStorage) Term(index uint64) (uint64, error) {
	term, err := s.replica.Term(index)
	if errors.Is(err, raft.ErrCompacted) {
		return 0, raft.ErrCompacted
	}
	abortOnError(err, "reading the term of an entry")
	return term, nil
}

func (s *logStorage) FirstIndex() (uint64, error) {
	index, err := s.replica.FirstIndex()
	abortOnError(err, "reading the first log index")
	return index, nil
}

func (s *logStorage) LastIndex() (uint64, error) {
	index, err := s.replica.LastIndex()
	abortOnError(err, "reading the last log index")
	return index, nil
}

// Snapshot only triggers a MsgSnap. The sender captures the state when its turn comes.
func (s *logStorage) Snapshot() (*raftpb.Snapshot, error) {
	if s.isAwaitingEntries {
		s.isAwaitingEntries = false
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(s.appliedIndex), Term: new(s.appliedTerm)}}, nil
}

// raftLogger drops the library's routine messages, which do not name their group.
type raftLogger struct {
	raft.Logger
	logger *slog.Logger
}

func newRaftLogger(logger *slog.Logger) raft.Logger {
	return &raftLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelError)}, logger}
}

func (*raftLogger) Debugf(string, ...any) {}
func (*raftLogger) Infof(string, ...any)  {}

func (l *raftLogger) Warningf(format string, arguments ...any) {
	l.logger.Debug("Raft library warning", "text", fmt.Sprintf(format, arguments...))
}
