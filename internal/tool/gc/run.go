package gc

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

// The partitions form a ring, with one slot each: a byte of the file slotLockName. A collector locks one free slot, and
// visits the partitions from there up to the next locked slot. So each partition has one collector, and a collector without a
// slot costs one attempt to lock per round. The locks only save work.

const (
	slotLockName = "collectors.lock"

	// The delay between two rounds, and that between two readings of a partition's lists, is this fraction of the retention.
	retentionDivisor = 64
	minRoundInterval = time.Second
	maxRoundInterval = 10 * time.Second
	// takeoverPeriod is the mean count of rounds after which a collector also visits the partitions of its successor,
	// which may be stopped. One without a slot visits those of a random slot, once in the square of that count.
	takeoverPeriod = 6
	// markerInterval is the delay between two deletions of the store's expired markers.
	markerInterval = 24 * time.Hour
)

type runner struct {
	store *storage.Store
	// slotLock is nil if the storage has refused to create it.
	slotLock *os.File
	slot     int
	hasSlot  bool
	// partitions and retention are those of the last round that visited a partition.
	partitions []client.Partition
	retention  time.Duration
	// listingTimes has the time at which the lists of a partition were last read, by its start.
	listingTimes sync.Map
	markerTime   time.Time
}

// Run collects a share of the partitions until ctx ends. store must be writable.
func Run(ctx context.Context, store *storage.Store, logger *slog.Logger) {
	r := &runner{store: store}
	defer r.releaseSlot()
	for hasFailed := false; ; {
		interval := min(max(r.retention/retentionDivisor, minRoundInterval), maxRoundInterval)
		if clock.Sleep(ctx, interval/2+rand.N(interval)) != nil {
			return
		}
		err := r.runRound(ctx)
		if err != nil && !hasFailed && ctx.Err() == nil {
			logger.Warn("cannot delete the contents of deleted files; retrying", "error", err)
		}
		if hasFailed = err != nil; hasFailed {
			r.releaseSlot() // Another collector may succeed, or its file system may own the store now.
		}
	}
}

func (r *runner) runRound(ctx context.Context) error {
	if len(r.partitions) > 0 && !r.acquireSlot() && rand.N(takeoverPeriod*takeoverPeriod) != 0 {
		return nil
	}
	p, err := startPass(ctx, r.store)
	if err != nil {
		return err
	}
	isFirst := len(r.partitions) == 0
	if r.partitions, err = callWithTimeout(ctx, p.fileSystem.ListPartitions); err != nil {
		return err
	}
	if r.retention = p.retention; isFirst && !r.acquireSlot() {
		return nil
	}
	share := r.selectPartitions()
	err = visitPartitions(ctx, share, partitionParallelism, func(ctx context.Context, start uint64) error {
		listingTime, isKnown := r.listingTimes.Load(start)
		readsLists := !isKnown || time.Since(listingTime.(time.Time)) >= p.retention/retentionDivisor
		if readsLists {
			r.listingTimes.Store(start, time.Now())
		}
		return p.collectPartition(ctx, start, readsLists)
	})
	if err == nil && r.hasSlot && time.Since(r.markerTime) > markerInterval && len(p.summary.Holds) == 0 && slices.Contains(share, r.partitions[0]) {
		r.markerTime = time.Now()
		_, err = callWithTimeout(ctx, func(ctx context.Context) (struct{}, error) { return struct{}{}, r.store.DeleteExpiredMarkers(ctx) })
	}
	return err
}

// acquireSlot tries one random slot. On storage without locks, every collector has one.
func (r *runner) acquireSlot() bool {
	if r.hasSlot {
		return true
	}
	if r.slotLock == nil {
		r.slotLock, _ = os.OpenFile(filepath.Join(r.store.Directory(), slotLockName), os.O_RDWR|os.O_CREATE, 0o600)
	}
	r.slot = rand.N(len(r.partitions))
	_, err := r.callFcntl(unix.F_OFD_SETLK, syscall.F_WRLCK, r.slot)
	r.hasSlot = !errors.Is(err, syscall.EAGAIN) && !errors.Is(err, syscall.EACCES)
	return r.hasSlot
}

func (r *runner) releaseSlot() {
	// A child process may have a copy of the descriptor.
	_, _ = r.callFcntl(unix.F_OFD_SETLK, syscall.F_UNLCK, r.slot)
	_ = r.slotLock.Close()
	r.slotLock, r.hasSlot = nil, false
}

func (r *runner) callFcntl(command int, lockType int16, slot int) (syscall.Flock_t, error) {
	lock := syscall.Flock_t{Type: lockType, Start: int64(slot), Len: 1}
	err := syscall.FcntlFlock(r.slotLock.Fd(), command, &lock)
	return lock, err
}

// selectPartitions returns those from the collector's slot up to the next locked one.
func (r *runner) selectPartitions() (share []client.Partition) {
	for offset := range r.partitions {
		slot := (r.slot + offset) % len(r.partitions)
		if conflict, err := r.callFcntl(unix.F_OFD_GETLK, syscall.F_WRLCK, slot); offset > 0 && err == nil &&
			conflict.Type != syscall.F_UNLCK && rand.N(takeoverPeriod) != 0 {
			break
		}
		share = append(share, r.partitions[slot])
	}
	return share
}
