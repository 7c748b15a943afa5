package gc

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

const (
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
	store     *storage.Store
	slots     slotLocks
	slotIndex int
	hasSlot   bool
	// partitions and retention are those of the last round that visited a partition.
	partitions []client.Partition
	retention  time.Duration
	// listingTimes has the time at which the lists of a partition were last read, by its start.
	listingTimes sync.Map
	markerTime   time.Time
}

// Run collects a share of the partitions until ctx ends. store must be writable.
func Run(ctx context.Context, store *storage.Store, logger *slog.Logger) {
	r := &runner{store: store, slots: newSlotLocks(store)}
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
	if len(r.partitions) > 0 && !r.acquireSlot(ctx) && rand.N(takeoverPeriod*takeoverPeriod) != 0 {
		return nil
	}
	p, err := startPass(ctx, r.store)
	if err != nil {
		return err
	}
	isFirst := len(r.partitions) == 0
	if r.partitions, r.retention = p.partitions, p.retention; isFirst && !r.acquireSlot(ctx) {
		return nil
	}
	share := r.selectPartitions(ctx)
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

func (r *runner) getSlot(index int) slot {
	index %= len(r.partitions)
	return slot{index, r.partitions[index].Start}
}

// acquireSlot keeps the collector's slot, or tries a random one.
func (r *runner) acquireSlot(ctx context.Context) bool {
	if !r.hasSlot {
		r.slotIndex = rand.N(len(r.partitions))
	}
	r.hasSlot = r.slots.acquire(ctx, r.getSlot(r.slotIndex))
	return r.hasSlot
}

func (r *runner) releaseSlot() {
	r.slots.release()
	r.hasSlot = false
}

// selectPartitions returns those from the collector's slot up to the next locked one.
func (r *runner) selectPartitions(ctx context.Context) (share []client.Partition) {
	for offset := range r.partitions {
		position := r.getSlot(r.slotIndex + offset)
		if offset > 0 && r.slots.isTaken(ctx, position) && rand.N(takeoverPeriod) != 0 {
			break
		}
		share = append(share, r.partitions[position.index])
	}
	return share
}
