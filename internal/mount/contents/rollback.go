package contents

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

// generationInterval is the delay between two checks of the owner record. See journal/bug-restored-copy-shares-contents.md.
const generationInterval = 3 * time.Second

var errRolledBack = errors.New("the data directory was rolled back to an earlier state; end every mount, and mount again")

// CheckRollback fails if the owner record had an earlier generation at its last check.
func (s *Store) CheckRollback() error {
	if s.isRolledBack.Load() {
		return errRolledBack
	}
	return nil
}

// MonitorGeneration raises the generation after this mount's writes, and detects its decrease, until ctx ends.
func (s *Store) MonitorGeneration(ctx context.Context, fileSystem *client.FileSystem, logger *slog.Logger) {
	for isPending := false; clock.Sleep(ctx, generationInterval) == nil; {
		hasChanges, previousGeneration := s.hasChanges.Swap(false), s.minGeneration.Load()
		record, err := s.readOwnerRecord()
		if err == nil {
			err = s.checkGeneration(record, previousGeneration)
		}
		// An increase by another mount covers the writes before the previous check, which bounds the rate of all mounts.
		isUnchanged := record.Generation <= previousGeneration
		if isPending = hasChanges || isPending && isUnchanged; err == nil && isPending && isUnchanged && !s.isReadOnly {
			err = s.renewClaim(ctx, fileSystem, func(*ownerRecord) error { return nil })
			isPending = err != nil
		}
		if err != nil && ctx.Err() == nil {
			logger.Warn("cannot confirm the generation of the data directory", "error", err)
		}
	}
}

// renewClaim is advanceGeneration for the owner. It never publishes the generation of a store that was rolled back.
func (s *Store) renewClaim(ctx context.Context, fileSystem *client.FileSystem, update func(*ownerRecord) error) error {
	published, err := fetchRootRecord[claim](ctx, fileSystem, ClaimXattr)
	if err != nil {
		return err
	}
	expected := s.minGeneration.Load()
	if published.Owner == s.owner {
		expected = max(expected, published.Generation)
	}
	return s.advanceGeneration(ctx, fileSystem, func(record *ownerRecord) error {
		if record.Owner != s.owner {
			return errOtherOwner
		}
		if err := s.checkGeneration(*record, expected); err != nil {
			return err
		}
		return update(record)
	})
}

// checkGeneration needs a record that was read after the store had the generation expected.
func (s *Store) checkGeneration(record ownerRecord, expected uint64) error {
	s.raiseMinGeneration(max(expected, record.Generation))
	if record.Generation < expected {
		s.isRolledBack.Store(true)
		return errRolledBack
	}
	if record.Generation >= s.minGeneration.Load() {
		s.isRolledBack.Store(false)
	}
	return s.CheckRollback()
}

func (s *Store) raiseMinGeneration(generation uint64) {
	for {
		if current := s.minGeneration.Load(); current >= generation || s.minGeneration.CompareAndSwap(current, generation) {
			return
		}
	}
}
