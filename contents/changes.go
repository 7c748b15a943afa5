package contents

import (
	"context"
	"math"
	"slices"
)

// maxComparedPages bounds the requests of FindChanges. The rest of the file then counts as changed.
const maxComparedPages = 16

// Checkpoint is the state of a file from which a cache was filled.
type Checkpoint struct {
	view *view
	// ExternalChangeCount is the result of [File.GetExternalChangeCount]. lossCount is its part that no new version explains.
	ExternalChangeCount, lossCount uint64
	// HasEndedJob is set if a change has followed the end of a [Job], whose stores the cache may still have.
	HasEndedJob bool
}

// ByteRange is the bytes from Start up to End.
type ByteRange struct{ Start, End uint64 }

// GetCheckpoint returns the current state. It waits for no request, but counts as a read, since the cache may serve the first ones.
func (f *File) GetCheckpoint() Checkpoint {
	s := f.state
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasRead {
		s.hasRead = true
		s.schedulePreload()
	}
	checkpoint := Checkpoint{view: s.view, ExternalChangeCount: s.externalChangeCount, lossCount: s.externalChangeCount - s.foundVersionCount}
	for h := range s.handles {
		checkpoint.HasEndedJob = checkpoint.HasEndedJob || h.jobEnd != nil
	}
	return checkpoint
}

// Refine returns later if that has the same bytes as c. It then knows the extents that reads have fetched since.
func (c Checkpoint) Refine(later Checkpoint) Checkpoint {
	if c.view != nil && c.view.getVersion() == later.view.getVersion() && c.ExternalChangeCount == later.ExternalChangeCount {
		return later
	}
	return c
}

// FindChanges returns sorted ranges that cover each byte which a read since the checkpoint may have returned with another value than
// it has at next. They include the commits of this FileSystem, and whatever it cannot compare.
func (f *File) FindChanges(ctx context.Context, since Checkpoint) (changes []ByteRange, next Checkpoint) {
	for range maxComparedPages {
		offset, isUnknown := f.state.getView().extents.findUnknown(0, math.MaxUint64)
		if !isUnknown || f.state.fetchExtents(ctx, offset) != nil {
			break
		}
	}
	next = f.GetCheckpoint()
	// After a truncation, a hole at both checkpoints may have had data in between.
	if since.view == nil || since.lossCount != next.lossCount || since.view.info.Contents.TruncationID != next.view.info.Contents.TruncationID {
		return []ByteRange{{0, math.MaxInt64}}, next
	}
	var boundaries []uint64
	for _, extent := range slices.Concat(since.view.extents, next.view.extents) {
		boundaries = append(boundaries, extent.Offset, extent.End())
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	for index := 1; index < len(boundaries); index++ {
		switch start, end, last := boundaries[index-1], boundaries[index], len(changes)-1; {
		case hasSameExtents(since.view.extents, next.view.extents, start, end):
		case last >= 0 && changes[last].End == start:
			changes[last].End = end
		default:
			changes = append(changes, ByteRange{start, end})
		}
	}
	return changes, next
}
