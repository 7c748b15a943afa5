package contents

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// Every attempt names a state of the file that precedes the departure of its writers, or that restrictAbandonedWrites has
// compared with that state. So no attempt undoes the work of a job's retry, whenever it arrives. See journal/conditional-commits.md.

// departure is the instant from which a writer no longer waits for its writes. Its job may then run again on another machine.
type departure struct {
	// base is the view at that instant with inodeState.lastKnownExtents, and with the later commits of this FileSystem.
	base *view
	// handles get the error if writes are dropped.
	handles []*handle
	// hasSucceeded is set for write-backs whose writers have all ended with success, so that no retry follows. They lose only the bytes
	// that another client has written. Others lose the adjacent ones too, since a retry's store of an unchanged value leaves no trace.
	hasSucceeded bool
	// hasConflict is set once a write was dropped. Only the committer uses it.
	hasConflict bool
}

// supersededError reports the abandoned writes that a commit has omitted.
type supersededError struct {
	byteCount uint64
	handles   []*handle
	// isWriteBack is set if the writer may have ended without an error.
	isWriteBack bool
}

func (e *supersededError) Error() string {
	return fmt.Sprintf("%d bytes were dropped, because another client has changed the file after their writer gave up", e.byteCount)
}

func (e *supersededError) Unwrap() error { return syscall.EIO }

// abandonWrites records the departure of writer from its batches, and from the write-backs that includesWriteBack selects. Those
// belong to no one handle. It requires mutex.
func (s *inodeState) abandonWrites(writer *handle, hasSucceeded bool, includesWriteBack func(*batch) bool) {
	s.sealQueue()
	base := &view{s.view.info, s.lastKnownExtents}
	own := &departure{base: base, handles: []*handle{writer}}
	shared := &departure{base: base, handles: slices.Collect(maps.Keys(s.handles)), hasSucceeded: hasSucceeded}
	for _, b := range s.queue {
		owner, added := writer, own
		if b.kind == kindMerge {
			owner, added = nil, shared
		}
		if d := b.departures[owner]; d != nil && d.hasSucceeded && !hasSucceeded { // The committer reads hasSucceeded without mutex.
			b.departures[owner] = &departure{base: d.base, handles: slices.Concat(d.handles, shared.handles)}
		}
		if b.departures[owner] != nil || owner == nil && !includesWriteBack(b) || owner != nil && !slices.Contains(b.writers, writer) {
			continue
		}
		if b.departures == nil {
			b.departures = map[*handle]*departure{}
		}
		b.departures[owner] = added
	}
}

// advanceDepartures adds a change of this FileSystem to the bases, and returns their count. source is nil unless the change has copied
// bytes from that view, as a merge does. It requires mutex.
func (s *inodeState) advanceDepartures(change *client.ExtentChange, result client.FileInfo, source *view) int {
	var advanced []*departure
	for _, b := range s.queue {
		for _, d := range b.departures {
			if slices.Contains(advanced, d) {
				continue
			}
			if advanced = append(advanced, d); d.base.getVersion() == result.Contents.PreviousVersion {
				d.base = d.base.withChange(change, result)
				continue
			}
			// A copy of another client's write must remain a conflict.
			var conflicts []client.Extent
			for index := 0; source != nil && index < len(change.Extents); index++ {
				if copied := change.Extents[index]; !hasSameExtents(d.base.extents, source.extents, copied.Offset, copied.End()) {
					conflicts = append(conflicts, client.Extent{Offset: copied.Offset, Length: copied.Length, ObjectLength: unknownObjectLength})
				}
			}
			d.base = &view{d.base.info, d.base.extents.applyChange(change, result.Attributes.Size).overlay(conflicts)}
		}
	}
	return len(advanced)
}

// writtenRange is a part of a change with one writer, which is nil for a write-back.
type writtenRange struct {
	client.ByteRange
	writer *handle
}

// listWrittenRanges divides extents, which are those of the batch, into the units that are kept or dropped.
func (b *batch) listWrittenRanges(extents []client.Extent) (ranges []writtenRange) {
	switch {
	case b.kind == kindMerge:
		for _, extent := range extents {
			ranges = append(ranges, writtenRange{client.ByteRange{Start: extent.Offset, End: extent.End()}, nil})
		}
	case len(b.segments) == 0 || b.kind == kindAppend && b.segments[0].offset > 0: // One append has spilled to objects.
		ranges = []writtenRange{{client.ByteRange{End: b.end}, b.writers[0]}}
	default:
		for _, written := range b.segments {
			ranges = append(ranges, writtenRange{client.ByteRange{Start: written.offset, End: written.getEnd()}, written.writer})
		}
	}
	return ranges
}

// countChangedBytes counts the bytes of each segment that differ from its base.
func (b *batch) countChangedBytes() (count uint64) {
	for _, changed := range b.segments {
		for index, value := range changed.data {
			if changed.base == nil || value != changed.base[index] {
				count++
			}
		}
	}
	return count
}

// restrictAbandonedWrites removes from p each abandoned write that conflicts with a change after its writer's departure. After one
// conflict it also removes those of that writer which would extend the file, since they would follow the output of the retry.
func (c *commit) restrictAbandonedWrites(p *plan, current conditions) error {
	departures := current.departures
	ranges, isAppend := c.batch.listWrittenRanges(p.change.Extents), p.change.Kind == client.ExtentAppend
	// A merge omits what a truncation has removed, so its ranges do not show that.
	if d := departures[nil]; d != nil && inode.MayHaveRemovedBytes(current.bases[d].info.Contents.TruncationID, p.view.info.Contents.TruncationID) {
		dropped := &supersededError{handles: d.handles, isWriteBack: true}
		for _, written := range c.batch.segments {
			dropped.byteCount += uint64(len(written.data))
		}
		return dropped
	} else if d != nil && d.hasSucceeded && 2*c.supersededCount <= c.batch.countChangedBytes() {
		// applyMerge has omitted the superseded bytes. If they are the majority, the job was probably run again after all.
		if c.supersededCount > 0 {
			p.partialError = &supersededError{byteCount: c.supersededCount, handles: d.handles, isWriteBack: true}
		}
		return nil
	}
	hasConflict := make([]bool, len(ranges))
	for index, written := range ranges {
		if d := departures[written.writer]; d != nil {
			var err error
			if hasConflict[index], err = c.findConflict(current.bases[d], p.view, written.ByteRange); err != nil {
				return err
			}
			d.hasConflict = d.hasConflict || hasConflict[index]
		}
	}
	var kept []client.Extent
	dropped := supersededError{isWriteBack: c.batch.kind == kindMerge}
	for index, written := range ranges {
		if d := departures[written.writer]; d != nil && (hasConflict[index] || d.hasConflict && (isAppend || written.End > p.view.getSize())) {
			dropped.byteCount, dropped.handles = dropped.byteCount+written.End-written.Start, append(dropped.handles, d.handles...)
			continue
		}
		for _, extent := range extentList(p.change.Extents).intersect(written.Start, written.End) {
			if isAppend {
				extent.Offset -= dropped.byteCount
			}
			kept = appendExtent(kept, extent)
		}
	}
	if dropped.byteCount == 0 {
		return nil
	}
	if p.change.Extents, p.partialError = kept, &dropped; len(kept) == 0 {
		return p.partialError
	}
	return nil
}

// appendExtent lengthens the last of extents if added continues it.
func appendExtent(extents []client.Extent, added client.Extent) []client.Extent {
	if count := len(extents); count > 0 {
		if last := &extents[count-1]; last.ObjectID == added.ObjectID && last.End() == added.Offset && last.ObjectOffset+last.Length == added.ObjectOffset {
			last.Length += added.Length
			return extents
		}
	}
	return append(extents, added)
}

// findConflict reports whether a range of the batch may undo a change between base and v.
func (c *commit) findConflict(base, v *view, written client.ByteRange) (bool, error) {
	if v.getVersion() == base.getVersion() {
		return false, nil
	}
	isTruncated := c.batch.kind != kindMerge && v.info.Contents.TruncationID != base.info.Contents.TruncationID
	if isTruncated || c.batch.kind == kindAppend {
		return isTruncated, nil
	}
	if _, isUnknown := base.extents.findUnknown(written.Start, written.End); isUnknown {
		return true, nil
	}
	if err := c.requireExtents(v, written.Start, written.End); err != nil {
		return false, err
	}
	origins, err := c.traceCompactions(base.extents, v.extents.intersect(written.Start, written.End), math.MaxInt)
	if isSame := hasSameExtents(base.extents, origins, written.Start, written.End); err != nil || isSame || c.batch.kind != kindMerge {
		return !isSame, err
	}
	stored := make([]byte, written.End-written.Start) // The merged range has the other client's bytes too.
	if isRead, err := c.readView(c.fileSystem.lifetime, v, stored, written.Start); !isRead {
		return false, cmp.Or(err, errRepeat)
	}
	return c.applyUnsupersededBytes(base.extents, origins, stored, written.Start) > 0, nil
}

// traceCompactions replaces each of extents that a compaction has written by its sources, until it is part of base or comes from a write.
// An extent whose object was collected or is damaged stays, and so counts as a write. It stops after maxCount origins, since each can cost a read.
func (c *commit) traceCompactions(base, extents extentList, maxCount int) (origins extentList, err error) {
	if c.sources == nil {
		c.sources = map[uint64]extentList{}
	}
	for _, extent := range extents {
		traced := extentList{extent}
		if !hasSameExtents(base, traced, extent.Offset, extent.End()) {
			sources, isRead := c.sources[extent.ObjectID]
			if !isRead {
				if sources, err = object.ReadSources(c.fileSystem.lifetime, c.fileSystem.config.Store, c.number, extent); err != nil && isOutage(err) {
					return nil, convertStorageError(err)
				}
				c.sources[extent.ObjectID] = sources
			}
			if sources != nil {
				if traced, err = c.traceCompactions(base, sources.intersect(extent.Offset, extent.End()), maxCount-len(origins)); err != nil {
					return nil, err
				}
			}
		}
		if origins = append(origins, traced...); len(origins) >= maxCount {
			break
		}
	}
	return origins, nil
}

// applyMerge writes the changed bytes of a kindMerge into stored, which has the bytes of v from offset on. After the success of all
// its writers it omits the superseded bytes, and returns their count.
func (c *commit) applyMerge(current conditions, stored []byte, offset uint64) (supersededCount uint64, err error) {
	var base, origins extentList
	if d, v := current.departures[nil], current.view; d != nil && d.hasSucceeded && current.bases[d].getVersion() != v.getVersion() {
		base = current.bases[d].extents
		if origins, err = c.traceCompactions(base, v.extents.intersect(offset, offset+uint64(len(stored))), math.MaxInt); err != nil {
			return 0, err
		}
	}
	return c.applyUnsupersededBytes(base, origins, stored, offset), nil
}

// applyUnsupersededBytes writes the changed bytes of a kindMerge into stored, which has the bytes of origins from offset on. It omits
// and counts those that another client has written between base and origins. Another merge has written only the bytes that it has changed.
func (c *commit) applyUnsupersededBytes(base, origins extentList, stored []byte, offset uint64) (supersededCount uint64) {
	end := offset + uint64(len(stored))
	var isSuperseded []bool
	for _, changed := range c.batch.segments {
		if changed = changed.intersect(offset, end); isSuperseded == nil {
			if hasSameExtents(base, origins, changed.offset, changed.getEnd()) {
				changed.applyTo(stored, offset)
				continue
			}
			isSuperseded = make([]bool, len(stored))
		}
		for index, value := range changed.data {
			position := changed.offset + uint64(index)
			if changed.base != nil && value == changed.base[index] || isSuperseded[position-offset] {
				continue
			}
			if !hasSameExtents(base, origins, position, position+1) {
				current := origins.intersect(position, position+1)
				_, isUnknown := base.findUnknown(position, position+1)
				if isUnknown || changed.base == nil || len(current) == 0 || !object.IsMerged(current[0].ObjectID) || stored[position-offset] != changed.base[index] {
					isSuperseded[position-offset], supersededCount = true, supersededCount+1
					continue
				}
			}
			stored[position-offset] = value
		}
	}
	return supersededCount
}
