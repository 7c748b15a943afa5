package server

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

// Each server decides from its own replicas which rows exceed its budget, and asks their leaders to purge up to a sequence. A
// repeated or late request purges nothing more.

const (
	// A purge ends 1/trashHysteresisDivisor below the budget, so that it takes few requests.
	trashHysteresisDivisor = 64
	// purgeStepCount is the number of parts in which the excess is assigned to replicas.
	purgeStepCount = 64
	// stepSampleCount bounds the rows of a step whose contents are measured.
	stepSampleCount = 64
	// A replica whose purge makes no progress for purgeStallTimeout is left out for as long.
	purgeStallTimeout = 5 * time.Second
)

// purgeProgress follows the purges that the server has requested for a replica.
type purgeProgress struct {
	isRequesting atomic.Bool
	// oldestSequence was the oldest row at the requests from firstTime to lastTime.
	oldestSequence      uint64
	firstTime, lastTime time.Duration
}

func (r *replica) isPurgeable(now time.Duration) bool {
	progress := &r.memory.purge
	isStalled := progress.lastTime-progress.firstTime >= purgeStallTimeout && now-progress.lastTime < purgeStallTimeout
	return !isStalled && r.group.IsUpToDate()
}

// purgeCursor walks the trash of a replica from its oldest row at the measurement, in steps of at most stepRowCount sequences.
type purgeCursor struct {
	replica      *replica
	rowBytes     float64
	stepRowCount uint64
	// maxBytes bounds the size of one row that is measured.
	maxBytes       int64
	oldestSequence uint64
	// last is the newest row that is selected. The next step would select stepBytes more, up to next.
	last, next namespace.TrashPosition
	stepBytes  int64
}

func newPurgeCursor(r *replica, stepBytes int64) *purgeCursor {
	c := &purgeCursor{replica: r, maxBytes: purgeStepCount * stepBytes, oldestSequence: r.memory.oldestTrashSequence}
	c.rowBytes = float64(r.memory.rows.Trash) / float64(max(r.memory.trashRowCount, 1))
	c.stepRowCount = uint64(max(float64(stepBytes)/c.rowBytes, 1))
	c.advance()
	return c
}

// advance selects the rows up to next, and finds the end of the following step.
func (c *purgeCursor) advance() {
	c.last = c.next
	c.replica.Inspect(func(state *partition.Partition) {
		// Rows that have left since the measurement are part of the excess. They form a step that precedes all others.
		measured, oldest := max(c.last.Sequence+1, c.oldestSequence), cmp.Or(state.SeekTrash(0).Sequence, state.GetTrashSequence()+1)
		if c.oldestSequence != 0 && oldest > measured {
			c.next, c.stepBytes = namespace.TrashPosition{Sequence: oldest - 1}, int64(float64(oldest-measured)*c.rowBytes)
			return
		}
		if c.next = state.SeekTrash(c.last.Sequence + 1); c.next.Sequence == 0 {
			return
		}
		first := c.next.Sequence
		end := c.measureStep(state, first, min(first+c.stepRowCount-1, state.GetTrashSequence()))
		// A restored inode leaves a gap, so the time may be that of a later row.
		c.next = namespace.TrashPosition{Sequence: end, RemovalTime: max(state.SeekTrash(end).RemovalTime, c.next.RemovalTime)}
	})
}

// measureStep sets stepBytes for the rows from first up to last. It returns an earlier end if their contents fill the step before.
func (c *purgeCursor) measureStep(state *partition.Partition, first, last uint64) (end uint64) {
	stride := (last-first)/stepSampleCount | 1 // Names and inodes alternate, so it is odd.
	var byteCount float64
	for end = first - 1; end < last && byteCount < float64(c.stepRowCount)*c.rowBytes; {
		rowCount := min(stride, last-end)
		end += rowCount
		byteCount += float64(rowCount) * max(c.rowBytes, float64(state.MeasureTrashedContents(end, c.maxBytes)))
	}
	c.stepBytes = int64(byteCount) + 1
	return end
}

// fileSystemTrash is the trash of one file system on the server that a purge has not selected.
type fileSystemTrash struct {
	byteCount int64
	replicas  []*replica
	// cursors is nil until the purge reaches the file system. It omits those that have reached their end.
	cursors []*purgeCursor
}

// planPurge selects excessBytes of the trash of replicas: from the file systems that hold most, and in each the oldest rows.
func planPurge(replicas []*replica, excessBytes int64) (cursors []*purgeCursor) {
	var trashes []*fileSystemTrash
	byFileSystem := map[*fileSystem]*fileSystemTrash{}
	slices.SortFunc(replicas, func(a, b *replica) int { return cmp.Compare(a.group.ID(), b.group.ID()) })
	for _, r := range replicas {
		trash := byFileSystem[r.fileSystem]
		if trash == nil {
			trash = &fileSystemTrash{}
			byFileSystem[r.fileSystem], trashes = trash, append(trashes, trash)
		}
		trash.byteCount, trash.replicas = trash.byteCount+r.memory.rows.Trash, append(trash.replicas, r)
	}
	for stepBytes := excessBytes/purgeStepCount + 1; excessBytes > 0 && len(trashes) > 0; {
		trash := slices.MaxFunc(trashes, func(a, b *fileSystemTrash) int { return cmp.Compare(a.byteCount, b.byteCount) })
		if trash.cursors == nil {
			for _, r := range trash.replicas {
				trash.cursors = append(trash.cursors, newPurgeCursor(r, stepBytes))
			}
			cursors = append(cursors, trash.cursors...)
		}
		if trash.cursors = slices.DeleteFunc(trash.cursors, func(c *purgeCursor) bool { return c.next.Sequence == 0 }); len(trash.cursors) == 0 {
			trashes = slices.DeleteFunc(trashes, func(other *fileSystemTrash) bool { return other == trash })
			continue
		}
		// Steps are ordered by their newest row, so that none takes a recent removal along with old ones.
		oldest := slices.MinFunc(trash.cursors, func(a, b *purgeCursor) int { return cmp.Compare(a.next.RemovalTime, b.next.RemovalTime) })
		trash.byteCount, excessBytes = trash.byteCount-oldest.stepBytes, excessBytes-oldest.stepBytes
		oldest.advance()
	}
	return slices.DeleteFunc(cursors, func(c *purgeCursor) bool { return c.last.Sequence == 0 })
}

// limitTrash has the excess of trashBytes over budget purged. It does not block.
func (s *server) limitTrash(now time.Duration, replicas []*replica, trashBytes, budget int64) {
	isLegacy := s.node.GetClusterVersion() < schema.Version4
	if s.host.SetMemoryLow(isLegacy && trashBytes > budget); isLegacy || trashBytes <= budget {
		return
	}
	for _, cursor := range planPurge(replicas, trashBytes-budget+budget/trashHysteresisDivisor) {
		r := cursor.replica
		if progress := &r.memory.purge; progress.oldestSequence != cursor.oldestSequence || now-progress.lastTime >= purgeStallTimeout {
			progress.oldestSequence, progress.firstTime = cursor.oldestSequence, now
		}
		r.memory.purge.lastTime = now
		r.requestPurge(&pb.TrashPurge{Term: r.group.Status().Term, Sequence: cursor.last.Sequence})
	}
}

// requestPurge does not block. The next check of the memory repeats a request that has failed.
func (r *replica) requestPurge(purge *pb.TrashPurge) {
	if r.acceptPurge(purge) != partition.NotServing || r.memory.purge.isRequesting.Swap(true) {
		return
	}
	r.server.tasks.spawn(func(ctx context.Context) {
		defer r.memory.purge.isRequesting.Store(false)
		ctx, cancel := context.WithTimeout(ctx, waitTimeout)
		defer cancel()
		_, _ = r.fileSystem.Call(ctx, r.group.ID(), &pb.TransactionRequest{TrashPurge: purge})
	})
}

// listShortenedTrashes also forgets the replicas whose purged rows would have expired by now.
func (s *server) listShortenedTrashes() []*pb.ShortenedTrash {
	shortest, now := map[*fileSystem]*pb.ShortenedTrash{}, s.clock.WallTime()
	for r := range s.memory.shortened {
		// The retention is zero for a replica that was deleted.
		keptSeconds, retentionSeconds := uint64(max(now.Sub(time.Unix(0, r.memory.trashCutoffTime)), 0)/time.Second), r.memory.trashRetentionSeconds
		if keptSeconds >= retentionSeconds {
			delete(s.memory.shortened, r)
		} else if other := shortest[r.fileSystem]; other == nil || keptSeconds < other.KeptSeconds {
			shortest[r.fileSystem] = &pb.ShortenedTrash{FileSystem: r.fileSystem.name, KeptSeconds: keptSeconds, RetentionSeconds: retentionSeconds}
		}
	}
	return slices.SortedFunc(maps.Values(shortest), func(a, b *pb.ShortenedTrash) int { return cmp.Compare(a.FileSystem, b.FileSystem) })
}
