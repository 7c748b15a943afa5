package server

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

const (
	// One commit has up to backlogCommandCount commands for the rows that are waiting to be purged, and further ones for those
	// that have entered the trash since the last, up to maxDeletionCommandCount. A command takes about 2 ms to apply.
	backlogCommandCount, maxDeletionCommandCount = 4, 64
	// rowsPerDeletionCommand is a third of what a command deletes, so that the purge outruns removals of files with extents.
	rowsPerDeletionCommand = 341

	// trashPurgeDivisor gives the share of the trash that one tick purges below cluster version 4. Usage is measured and reported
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

// getLegacyTrashCutoff returns the sequence up to which this tick purges the trash for the flag of a server below cluster
// version 4, which cannot send a pb.TrashPurge.
func (r *replica) getLegacyTrashCutoff() (sequence uint64) {
	if r.server.node.GetClusterVersion() >= schema.Version4 || !r.group.IsMemoryLow() {
		return 0
	}
	r.Inspect(func(state *partition.Partition) {
		if rowCount := state.TrashRowCount(); r.group.IsMemoryExhausted() {
			sequence = state.GetTrashCutoff(rowCount)
		} else if rowCount > minTrashRowCount {
			sequence = state.GetTrashCutoff(min(rowCount/trashPurgeDivisor, rowCount-minTrashRowCount))
		}
	})
	return sequence
}

// acceptPurge starts a purge that the server of one of the partition's replicas has asked for. It does not block.
func (r *replica) acceptPurge(purge *pb.TrashPurge) partition.Disposition {
	if term := r.GetServingTerm(); term == 0 {
		return partition.NotServing
	} else if term != purge.Term {
		return partition.Outdated
	}
	for accepted := purge.CloneVT(); ; {
		previous := r.requestedPurge.Load()
		if previous.GetTerm() == purge.Term && previous.GetSequence() >= purge.Sequence || r.requestedPurge.CompareAndSwap(previous, accepted) {
			break
		}
	}
	r.deleteExpiredInodes(0)
	return partition.Done
}

// deleteExpiredInodes commits bounded deletions while the partition has expired inodes, or trash up to requestedPurge or
// legacyCutoff. It does not block.
func (r *replica) deleteExpiredInodes(legacyCutoff uint64) {
	var lastSequence uint64
	planCommands := func() (commands []*pb.PartitionCommand) {
		purgedSequence := legacyCutoff
		if purge := r.requestedPurge.Load(); purge != nil && purge.Term == r.GetServingTerm() {
			purgedSequence = max(purgedSequence, purge.Sequence)
		}
		r.Inspect(func(state *partition.Partition) {
			if !state.HasExpiredInodes(purgedSequence) || r.server.node.GetClusterVersion() < schema.Version3 {
				return
			}
			sequence := state.GetTrashSequence()
			backlog := int64(purgedSequence - state.SeekTrash(0).Sequence)
			count := min(max(backlog/rowsPerDeletionCommand, 1), backlogCommandCount) + int64(sequence-cmp.Or(lastSequence, sequence))/rowsPerDeletionCommand
			for range min(count, maxDeletionCommandCount) {
				commands = append(commands, &pb.PartitionCommand{Kind: pb.CommandKind_COMMAND_KIND_DELETE_EXPIRED_INODES, PurgedTrashSequence: purgedSequence})
			}
			lastSequence = sequence
		})
		return commands
	}
	commands := planCommands()
	if len(commands) == 0 || r.isDeletingExpired.Swap(true) {
		return
	}
	r.server.tasks.spawn(func(ctx context.Context) {
		defer r.isDeletingExpired.Store(false)
		for ; ctx.Err() == nil && len(commands) > 0; commands = planCommands() {
			if outcome, err := r.Commit(commands...); err != nil || outcome.Disposition != partition.Done {
				return // The next tick repeats it.
			}
		}
	})
}
