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
)

// Every attempt names a state of the file that precedes the departure of its writers, or that restrictAbandonedWrites has
// compared with that state. So no attempt undoes the work of a job's retry, whenever it arrives. See journal/conditional-commits.md.

// departure is the instant from which a writer no longer waits for its writes. Its job may then run again on another machine.
type departure struct {
	// base is the view at that instant with inodeState.lastKnownExtents, and with the later commits of this FileSystem.
	base *view
	// handles get the error if writes are dropped.
	handles []*handle
	// hasConflict is set once a write was dropped. Only the committer uses it.
	hasConflict bool
}

// supersededError reports the abandoned writes that a commit has omitted.
type supersededError struct {
	byteCount uint64
	handles   []*handle
	// isWriteBack is set if the writer may have ended without an error.
	isWriteBack bool
	// isRace is set if a write-back without a stall has omitted only written bytes, as if it had preceded that write.
	isRace bool
}

func (e *supersededError) Error() string {
	return fmt.Sprintf("%d bytes were dropped, because another client has changed the file after their writer gave up", e.byteCount)
}

func (e *supersededError) Unwrap() error { return syscall.EIO }

// newDeparture requires mutex.
func (s *inodeState) newDeparture(handles ...*handle) *departure {
	return &departure{base: &view{s.view.info, s.lastKnownExtents}, handles: handles}
}

// abandonWrites records the departure of writer from its batches, and from the write-backs that includesWriteBack selects. Those
// belong to no one handle. It requires mutex.
func (s *inodeState) abandonWrites(writer *handle, hasFailed bool, includesWriteBack func(*batch) bool) {
	s.sealQueue()
	own, shared := s.newDeparture(writer), s.newDeparture(slices.Collect(maps.Keys(s.handles))...)
	for _, b := range s.queue {
		if b.kind == kindMerge && includesWriteBack(b) {
			b.addDeparture(nil, shared)
			b.hasFailedWriter = b.hasFailedWriter || hasFailed
		} else if b.kind != kindMerge && slices.Contains(b.writers, writer) {
			b.addDeparture(writer, own)
		}
	}
}

// addDeparture keeps an earlier departure of writer.
func (b *batch) addDeparture(writer *handle, added *departure) {
	if b.departures == nil {
		b.departures = map[*handle]*departure{}
	}
	b.departures[writer] = cmp.Or(b.departures[writer], added)
}

// advanceDepartures adds a change of this FileSystem to the bases, and returns their count. source is nil unless the change has copied
// bytes from that view, as a merge does. It requires mutex.
func (c *commit) advanceDepartures(change *client.ExtentChange, result client.FileInfo, source *view) int {
	c.detectEndedJobs(result.Contents.PreviousVersion)
	departures := map[*departure]struct{}{}
	for _, b := range c.queue {
		for _, d := range b.departures {
			departures[d] = struct{}{}
		}
	}
	for h := range c.handles {
		if h.jobEnd != nil {
			departures[h.jobEnd] = struct{}{}
		}
	}
	for d := range departures {
		if d.base.getVersion() == result.Contents.PreviousVersion {
			d.base = d.base.withChange(change, result)
			continue
		}
		// A copy of another client's write must remain a conflict. In a copy of its merge, the values show the changed bytes.
		var conflicts []client.Extent
		for index := 0; source != nil && index < len(change.Extents); index++ {
			for _, origin := range c.origins.intersect(change.Extents[index].Offset, change.Extents[index].End()) {
				start, end := origin.Offset, origin.End()
				if hasSameExtents(d.base.extents, source.extents, start, end) || hasSameExtents(d.base.extents, c.origins, start, end) {
					continue
				}
				if _, isUnknown := d.base.extents.findUnknown(start, end); isUnknown || !object.IsMerged(origin.ObjectID) {
					origin = client.Extent{Offset: start, Length: origin.Length, ObjectLength: unknownObjectLength}
				}
				conflicts = append(conflicts, origin)
			}
		}
		d.base = &view{d.base.info, d.base.extents.applyChange(change, result.Attributes.Size).overlay(conflicts)}
	}
	return len(departures)
}

// writtenRange is a part of a change with one writer.
type writtenRange struct {
	client.ByteRange
	writer *handle
}

// listWrittenRanges divides the batch into the units that are kept or dropped.
func (b *batch) listWrittenRanges() (ranges []writtenRange) {
	if len(b.segments) == 0 || b.kind == kindAppend && b.segments[0].offset > 0 { // One append has spilled to objects.
		return []writtenRange{{client.ByteRange{End: b.end}, b.writers[0]}}
	}
	for _, written := range b.segments {
		ranges = append(ranges, writtenRange{client.ByteRange{Start: written.offset, End: written.getEnd()}, written.writer})
	}
	return ranges
}

// restrictAbandonedWrites removes from p each abandoned write that conflicts with a change after its writer's departure. After one
// conflict it also removes those of that writer which would extend the file, since they would follow the output of the retry.
func (c *commit) restrictAbandonedWrites(p *plan, current conditions) error {
	departures := current.departures
	ranges, isAppend := c.batch.listWrittenRanges(), p.change.Kind == client.ExtentAppend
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
	var dropped supersededError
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
	isTruncated := v.info.Contents.TruncationID != base.info.Contents.TruncationID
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
	return !hasSameExtents(base.extents, origins, written.Start, written.End), err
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
