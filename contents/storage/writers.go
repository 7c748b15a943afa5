package storage

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

// A bucket has no locks. Each writable store keeps an empty object below writerPrefix, which a crash or a copy leaves behind too.
// So an adoption that finds one creates a probe among the owner records, and a running writer deletes that at its next check.
const (
	writerPrefix = "writers/"
	probePrefix  = ownerPrefix + "probe-"

	// writerLease is the time after the start of a successful check for which a store may change a bucket without another.
	writerLease       = bucketMonitorInterval + monitorTimeout
	probePollInterval = time.Second
)

// ProbeTimeout is how long [Open] with an adoption token may wait for the writers of a bucket to answer. One that is paused or cut
// off for so long finds the new owner before it writes again.
const ProbeTimeout = writerLease + 5*time.Second

// registerWriter does nothing in a directory, where the mount lock has that function.
func (s *Store) registerWriter(ctx context.Context) error {
	if !s.IsBucket() {
		return nil
	}
	s.writerKey = writerPrefix + rand.Text()
	if err := s.objects.PutObject(ctx, s.writerKey); !isFull(err) {
		return err
	}
	return nil
}

func (s *Store) unregisterWriter(ctx context.Context) error {
	if s.writerKey == "" {
		return nil
	}
	return s.objects.DeleteObject(ctx, s.writerKey)
}

// isLeaseExpired reports whether an adoption may have missed this store.
func (s *Store) isLeaseExpired() bool {
	return s.IsBucket() && time.Since(*s.verificationTime.Load()) > writerLease
}

// answerProbes follows a check that has found no conflict.
func (s *Store) answerProbes(ctx context.Context, keys []string) (failure error) {
	for _, key := range keys {
		if !s.config.IsReadOnly {
			failure = errors.Join(failure, s.objects.DeleteObject(ctx, key))
		}
	}
	return failure
}

// checkNoWriters precedes an adoption by a token.
func (s *Store) checkNoWriters(ctx context.Context) (err error) {
	var hasWriter bool
	if s.IsBucket() {
		hasWriter, err = s.probeWriters(ctx)
	} else if hasWriter = errors.Is(s.tryMountLock(syscall.LOCK_EX), syscall.EAGAIN); !hasWriter {
		_ = s.tryMountLock(syscall.LOCK_SH)
	}
	if hasWriter {
		return fmt.Errorf("cannot adopt data directory %q while other mounts use it", s.config.DataDirectory)
	}
	return err
}

func (s *Store) probeWriters(ctx context.Context) (hasWriter bool, failure error) {
	var keys []string
	for info, err := range s.objects.ListObjects(ctx, writerPrefix) {
		if err != nil {
			return false, err
		}
		keys = append(keys, info.Key)
	}
	if len(keys) == 0 {
		return false, nil
	}
	s.config.Logger.Warn("the bucket may have running mounts; waiting for their answer", "mount_count", len(keys), "timeout", ProbeTimeout)
	probe := probePrefix + rand.Text()
	if err := s.objects.PutObject(ctx, probe); err != nil {
		return false, err
	}
	for deadline, isLast := time.Now().Add(ProbeTimeout), false; !isLast; {
		if err := clock.Sleep(ctx, probePollInterval); err != nil {
			return false, fmt.Errorf("wait %s for the mounts of data directory %q: %w", ProbeTimeout, s.config.DataDirectory, err)
		}
		isLast = time.Now().After(deadline)
		if exists, err := hasObject(ctx, s.objects, probe); !exists {
			return err == nil, err
		}
	}
	for _, key := range append(keys, probe) {
		failure = errors.Join(failure, s.objects.DeleteObject(ctx, key))
	}
	return false, failure
}
