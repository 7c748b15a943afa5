package store

import (
	"errors"
	"fmt"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// cleanShutdownKey holds a pb.CleanShutdown from the end of one run until the first frame of the next.
const cleanShutdownKey = "store/shutdown/1"

// RecordCleanShutdown queues the record that this run will acknowledge nothing more, unless it has not caught up.
//
// A disk with that record is current unless another run has started from it. So the next run must catch up, even in this
// boot: it then either claims the record at the managers, or is witnessed by its peers, before it votes.
func (s *Store) RecordCleanShutdown(managerTerm uint64) error {
	if s.NeedsCatchUp() {
		return nil
	}
	value, err := (&pb.CleanShutdown{Sequence: s.SyncedSequence(), ManagerTerm: managerTerm}).MarshalVT()
	return errors.Join(err, s.QueueMetadata(catchUpKey, nil), s.QueueMetadata(cleanShutdownKey, value))
}

// GetCleanShutdown returns the record with which the disk ended when this run began, or nil. wasCaughtUp is true if the
// counter also vouches for the disk.
func (s *Store) GetCleanShutdown() (record *pb.CleanShutdown, wasCaughtUp bool) {
	return s.own.cleanShutdown, s.own.wasCaughtUp
}

func (s *Store) loadCleanShutdown() error {
	value := s.metadata[cleanShutdownKey]
	if len(value) == 0 {
		return nil
	}
	s.own.cleanShutdown = new(pb.CleanShutdown)
	if err := s.own.cleanShutdown.UnmarshalVT(value); err != nil {
		return fmt.Errorf("%w: decode the metadata %q: %w", ErrDamaged, cleanShutdownKey, err)
	}
	return nil
}
