package server

import (
	"context"
	"math"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

const (
	// trashPurgeDivisor gives the share of the trash that one tick purges at lowMemoryPercent. Usage is measured and reported
	// with a delay, so a larger share would purge more than is needed.
	trashPurgeDivisor = 64
	// minTrashRowCount rows stay then, so that a server that is full of other data still keeps the latest removals.
	minTrashRowCount = 4096
)

// trashTimer measures the serving time that the leader of a term adds to the age of the trash next. It is immutable.
type trashTimer struct {
	term uint64
	// startedAt is a time of the server's clock, or math.MaxInt64 while the command is in flight.
	startedAt time.Duration
}

// ageTrash commits one step of the trash's age, if it is due. It does not block.
func (r *replica) ageTrash(now time.Duration) {
	status, timer := r.getStatus(), r.trashTimer.Load()
	if timer == nil || timer.term != status.servingTerm {
		r.trashTimer.Store(&trashTimer{status.servingTerm, now})
		return
	}
	if status.trashStep == 0 || now-timer.startedAt < status.trashStep || r.server.node.GetClusterVersion() < schema.Version3 {
		return
	}
	suspended := &trashTimer{timer.term, math.MaxInt64}
	r.trashTimer.Store(suspended)
	r.server.tasks.spawn(func(context.Context) {
		_, _ = r.Commit(&pb.PartitionCommand{Kind: pb.CommandKind_COMMAND_KIND_AGE_TRASH, ServedNanoseconds: int64(now - timer.startedAt)})
		r.trashTimer.CompareAndSwap(suspended, &trashTimer{timer.term, r.server.clock.Now()})
	})
}

// countTrashToPurge returns how many of the rowCount rows of the trash must leave in this tick, because a replica lacks memory.
func (r *replica) countTrashToPurge(rowCount int) int {
	switch {
	case rowCount > 0 && r.group.IsMemoryExhausted():
		return rowCount
	case rowCount > minTrashRowCount && r.group.IsMemoryLow():
		return min(rowCount/trashPurgeDivisor, rowCount-minTrashRowCount)
	}
	return 0
}

// deleteExpiredInodes commits one bounded deletion after another while the partition has expired inodes or too much trash.
// It does not block.
func (r *replica) deleteExpiredInodes() {
	var purgedSequence uint64
	r.Inspect(func(state *partition.Partition) {
		purgedSequence = state.GetTrashCutoff(r.countTrashToPurge(state.TrashRowCount()))
	})
	isDue := func() (hasExpired bool) {
		r.Inspect(func(state *partition.Partition) { hasExpired = state.HasExpiredInodes(purgedSequence) })
		return hasExpired && r.server.node.GetClusterVersion() >= schema.Version3
	}
	if !isDue() || r.isDeletingExpired.Swap(true) {
		return
	}
	r.server.tasks.spawn(func(ctx context.Context) {
		defer r.isDeletingExpired.Store(false)
		for ctx.Err() == nil && isDue() {
			outcome, err := r.Commit(&pb.PartitionCommand{Kind: pb.CommandKind_COMMAND_KIND_DELETE_EXPIRED_INODES, PurgedTrashSequence: purgedSequence})
			if err != nil || outcome.Disposition != partition.Done {
				return // The next tick repeats it.
			}
		}
	})
}
