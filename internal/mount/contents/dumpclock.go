package contents

import (
	"context"
	"errors"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

const (
	clockResponseTimeout      = 5 * time.Second
	clockResponsePollInterval = 10 * time.Millisecond
	// maxTimerTick bounds the lag of modification times behind the clock of a Linux kernel.
	maxTimerTick = 10 * time.Millisecond
	// maxEstimateCount bounds the size of ClockXattr.
	maxEstimateCount = 256
)

// DumpClock gives the time of a dump by the storage's clock. See journal/bug-restore-depends-on-clocks.md.
type DumpClock struct {
	source clock.Clock
	// storageTime is the value of the storage's clock when source.Now was sampleTime.
	storageTime time.Time
	sampleTime  time.Duration
	// unconfirmed is the file system if storageTime is an estimate that its next mount must bound.
	unconfirmed *client.FileSystem
	// mounted is the file system if one of its mounts has responded.
	mounted *client.FileSystem
}

// StartDumpClock precedes the cut of a dump. fileSystem must have the credentials of root.
func StartDumpClock(ctx context.Context, cluster *client.Client, fileSystem *client.FileSystem, source clock.Clock) (*DumpClock, error) {
	c := &DumpClock{source: source, storageTime: source.WallTime(), sampleTime: source.Now()}
	_, idError := fileSystem.GetXattr(ctx, "/", StoreIDXattr)
	if errors.Is(idError, syscall.ENODATA) {
		return c, nil
	} else if idError != nil {
		return nil, idError
	}
	owner, ownerError := fetchOwnerID(ctx, cluster, fileSystem)
	published, err := fetchRootRecord[publishedClaim](ctx, fileSystem, ClaimXattr)
	if err := errors.Join(ownerError, err); err != nil {
		return nil, err
	}
	var storageTime int64
	if published.Owner == owner && published.IsMounted {
		if storageTime, err = requestStorageTime(ctx, fileSystem); err != nil && !isFull(err) {
			return nil, err
		}
	}
	if storageTime == 0 {
		storageTime = max(source.WallTime().UnixNano(), published.StorageTime)
		if published.Owner == owner {
			c.unconfirmed = fileSystem
		}
	} else {
		c.mounted = fileSystem
	}
	c.storageTime, c.sampleTime = time.Unix(0, storageTime), source.Now()
	// Earlier and later writes must differ even in a copy that keeps only whole seconds.
	return c, clock.Sleep(ctx, time.Second-time.Duration(c.storageTime.Nanosecond())+maxTimerTick)
}

// HasStorageTime reports whether a mount has responded. Otherwise RecordCut returns an estimate.
func (c *DumpClock) HasStorageTime() bool { return c.mounted != nil }

// RecordCut returns the storage's time at the start of a cut that began age ago.
func (c *DumpClock) RecordCut(ctx context.Context, age time.Duration) (time.Time, error) {
	cutTime := c.storageTime.Add(c.source.Now() - c.sampleTime - age - maxTimerTick)
	var err error
	if c.mounted != nil {
		// The response raises the generation, which marks the copies of the store that follow the cut.
		_, err = requestStorageTime(ctx, c.mounted)
	} else if c.unconfirmed != nil {
		_, err = sendClockRequest(ctx, c.unconfirmed, cutTime.UnixNano())
	}
	if isFull(err) {
		err = nil // A full server must not prevent a backup.
	}
	return cutTime, err
}

func sendClockRequest(ctx context.Context, fileSystem *client.FileSystem, estimates ...int64) (requestID uint64, _ error) {
	previous, err := fetchRootRecord[clockRecord](ctx, fileSystem, ClockXattr)
	if err != nil {
		return 0, err
	}
	estimates = append(previous.Estimates, estimates...)
	request := clockRecord{RequestID: rand.Uint64() | 1, Estimates: estimates[max(0, len(estimates)-maxEstimateCount):]}
	return request.RequestID, publishRootRecord(ctx, fileSystem, ClockXattr, request)
}

// requestStorageTime returns a time that the storage had during the call, or zero if no mount responds.
func requestStorageTime(ctx context.Context, fileSystem *client.FileSystem) (int64, error) {
	requestID, err := sendClockRequest(ctx, fileSystem)
	for start := time.Now(); err == nil && time.Since(start) < clockResponseTimeout; {
		var record clockRecord
		switch record, err = fetchRootRecord[clockRecord](ctx, fileSystem, ClockXattr); {
		case err != nil:
		case record.StorageTime == 0:
			requestID = record.RequestID // The request of a concurrent dump that has replaced this one is later.
			err = clock.Sleep(ctx, clockResponsePollInterval)
		case record.RequestID == requestID:
			return record.StorageTime, nil
		default:
			requestID, err = sendClockRequest(ctx, fileSystem)
		}
	}
	return 0, err
}
