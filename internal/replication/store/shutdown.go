package store

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// cleanShutdownKey holds a pb.CleanShutdown. The first frame of the next run erases it, or adds its ClaimId.
const cleanShutdownKey = "store/shutdown/1"

// RecordCleanShutdown queues the record that this run will acknowledge nothing more, unless it has not caught up.
//
// A disk with that record is current unless another run has started from it. So the next run must catch up, even in this
// boot: it then either claims the record at the managers, or is witnessed by its peers, before it votes.
func (s *Store) RecordCleanShutdown(managerTerm uint64, isClaimResumable bool) error {
	if s.NeedsCatchUp() {
		return nil
	}
	value, err := (&pb.CleanShutdown{Sequence: s.SyncedSequence(), ManagerTerm: managerTerm, IsClaimResumable: isClaimResumable}).MarshalVT()
	return errors.Join(err, s.QueueMetadata(catchUpKey, nil), s.QueueMetadata(cleanShutdownKey, value))
}

// GetCleanShutdown returns the record with which the disk ended when this run began, or nil. wasCaughtUp is true if the
// counter also vouches for the disk, or did at the start whose claim this run resumes.
func (s *Store) GetCleanShutdown() (record *pb.CleanShutdown, wasCaughtUp bool) {
	return s.own.cleanShutdown, s.own.wasCaughtUp
}

// loadCleanShutdown follows the check of the counter. That shows that no write since the first start in this boot is lost,
// so a run that resumes the claim of that start is no second run from the record.
func (s *Store) loadCleanShutdown() error {
	o, value := &s.own, s.metadata[cleanShutdownKey]
	if len(value) == 0 {
		return nil
	}
	record := new(pb.CleanShutdown)
	if err := record.UnmarshalVT(value); err != nil {
		return fmt.Errorf("%w: decode the metadata %q: %w", ErrDamaged, cleanShutdownKey, err)
	}
	switch {
	case record.ClaimId == 0:
		if o.cleanShutdown = record; o.wasCaughtUp && record.IsClaimResumable {
			record.ClaimId = rand.Uint64() | 1
		}
	case o.hasCounter && !o.wasCaughtUp:
		o.cleanShutdown, o.wasCaughtUp = record, true
	}
	return nil
}

// replaceCleanShutdown queues the first frame of a run. After it, only this boot can claim the record.
func (s *Store) replaceCleanShutdown() {
	var value []byte
	if record := s.own.cleanShutdown; record.GetClaimId() != 0 {
		value, _ = record.MarshalVT() // After an error the record is erased.
	}
	_ = s.QueueMetadata(cleanShutdownKey, value) // It fails only for a large value.
}
