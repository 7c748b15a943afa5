package contents

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

const (
	// ClockXattr is the extended attribute of the root directory that holds a clockRecord.
	ClockXattr = inode.ClockXattr

	clockRequestPollInterval = 2 * time.Second
	// dumpBoundsName is the subdirectory with an empty file ESTIMATE-BOUND for each element of clockRecord.Estimates.
	dumpBoundsName = "dumps"
)

// clockRecord is the request of a dump for the storage's time, or the response of a mount.
type clockRecord struct {
	RequestID uint64 `json:"request_id"`
	// StorageTime is zero in a request.
	StorageTime int64 `json:"storage_time,omitempty"`
	// Estimates are the times of the dumps to which no mount has responded.
	Estimates []int64 `json:"estimates,omitempty"`
}

// ServeClockRequests calls AnswerClockRequest periodically until ctx ends.
func (s *Store) ServeClockRequests(ctx context.Context, fileSystem *client.FileSystem, logger *slog.Logger) {
	for clock.Sleep(ctx, clockRequestPollInterval) == nil {
		_ = s.repairRootRecords(ctx, fileSystem) // A dump sends no request without them. The next iteration repeats a failed call.
		_ = s.replaceForeignClaim(ctx, fileSystem)
		s.AnswerClockRequest(ctx, fileSystem, logger)
	}
}

// AnswerClockRequest responds to a pending request. A writable mount calls it before its first write.
func (s *Store) AnswerClockRequest(ctx context.Context, fileSystem *client.FileSystem, logger *slog.Logger) {
	request, err := fetchRootRecord[clockRecord](ctx, fileSystem, ClockXattr)
	if err != nil || request.RequestID == 0 || request.StorageTime != 0 {
		return // The next call repeats a failed read.
	}
	response := clockRecord{RequestID: request.RequestID}
	if err = s.writeDumpBounds(ctx, request.Estimates); err == nil {
		// The dump gets a higher generation than every earlier copy of the store.
		err = s.renewClaim(ctx, fileSystem, func(*ownerRecord) error { return nil })
	}
	if err == nil {
		response.StorageTime, err = s.readStorageTime()
	}
	if err == nil {
		err = publishRootRecord(ctx, fileSystem, ClockXattr, response)
	}
	if err != nil && ctx.Err() == nil {
		logger.Warn("cannot give the storage's time to a dump; retrying", "error", err)
	}
}

// readStorageTime returns the modification time that a write would get, in Unix nanoseconds.
func (s *Store) readStorageTime() (int64, error) {
	var status unix.Stat_t
	path := filepath.Join(s.directory, leftoverLockName)
	if err := errors.Join(unix.Utimes(path, nil), unix.Stat(path, &status)); err != nil {
		return 0, fmt.Errorf("read the storage's time from %q: %w", path, err)
	}
	return status.Mtim.Nano(), nil
}

// waitForNextSecond returns a whole second of the storage's clock that follows every earlier write and no later one.
func (s *Store) waitForNextSecond(ctx context.Context) (int64, error) {
	const second = int64(time.Second)
	first, err := s.readStorageTime()
	current := first
	for start := time.Now(); err == nil && current/second == first/second && time.Since(start) < 3*time.Second; {
		if err = clock.Sleep(ctx, time.Duration(second-current%second)+maxTimerTick); err == nil {
			current, err = s.readStorageTime()
		}
	}
	return current - current%second, err
}

// writeDumpBounds durably records that the dumps with these estimated times precede the storage's present time.
func (s *Store) writeDumpBounds(ctx context.Context, estimates []int64) error {
	if len(estimates) == 0 {
		return nil
	}
	nextSecond, err := s.waitForNextSecond(ctx)
	directory := filepath.Join(s.directory, dumpBoundsName)
	if err := errors.Join(err, s.createSubdirectory(directory+"/")); err != nil {
		return err
	}
	for _, estimate := range estimates {
		if err := os.WriteFile(fmt.Sprintf("%s/%d-%d", directory, estimate, nextSecond-1), nil, fileMode); err != nil {
			return err
		}
	}
	return syncDirectory(directory)
}

// applyDumpBounds returns the lowest of dumpTime and its recorded bounds.
func (s *Store) applyDumpBounds(dumpTime int64) (int64, error) {
	entries, err := os.ReadDir(filepath.Join(s.directory, dumpBoundsName))
	if errors.Is(err, os.ErrNotExist) {
		return dumpTime, nil
	}
	lowest := dumpTime
	for _, entry := range entries {
		var estimate, bound int64
		if _, err := fmt.Sscanf(entry.Name(), "%d-%d", &estimate, &bound); err == nil && estimate == dumpTime {
			lowest = min(lowest, bound)
		}
	}
	return lowest, err
}
