package contents

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
)

// maxDigestFetches bounds the reads of extents for the tolerance of one attempt. Another client's change discards those that were read.
const maxDigestFetches = 2

// conditions are the variable fields on which the plan of a batch depends, as of one instant.
type conditions struct {
	view *view
	// departures has those of the batch, and bases their bases.
	departures  map[*handle]*departure
	bases       map[*departure]*view
	isLocked    bool
	verifyLocks func(context.Context) error
	isContended bool
	// The remaining fields are those of the batch.
	jobs                       []Job
	isOverdue, hasFailedWriter bool
}

// getConditions requires mutex.
func (c *commit) getConditions() conditions {
	current := conditions{
		view: c.view, departures: maps.Clone(c.batch.departures), isLocked: c.batch.isLocked || c.lockCount > 0, verifyLocks: c.verifyLocks,
		isContended: c.isContended || c.conflictCount > 0,
		jobs:        c.batch.jobs, isOverdue: c.batch.isOverdue, hasFailedWriter: c.batch.hasFailedWriter,
	}
	for _, d := range current.departures {
		if current.bases == nil {
			current.bases = map[*departure]*view{}
		}
		current.bases[d] = d.base
	}
	return current
}

// plan is the change for one attempt.
type plan struct {
	change client.ExtentChange
	// view precedes the attempt. With isConditional, the change names it.
	view          *view
	isConditional bool
	// partialError is set if the change omits some of the writes.
	partialError error
}

// planChange waits for the objects of the batch. It fails with errRepeat after it has read extents into the view.
func (c *commit) planChange(ctx context.Context, current conditions) (*plan, error) {
	b, v := c.batch, current.view
	p := &plan{change: b.change, view: v}
	if b.kind == kindAttributes {
		// Before cluster version 4, a change of attributes cannot name a version. Each change of the bytes advances the change time.
		if change := &p.change.Attributes; change.Fields&client.FieldSize != 0 && change.ExpectedChangeTime == 0 && change.ExpectedModifyTime == 0 {
			change.ExpectedChangeTime, p.isConditional = v.info.Attributes.ChangeTime, true
			change.Tolerance = &client.ContentsTolerance{Version: v.getVersion()}
		}
		return p, nil
	}
	if p.change.Attributes.Fields |= client.FieldOpenForWrite; b.kind == kindExtents && b.change.Kind == client.ExtentWrite {
		return p, nil // The replacement of the version changes no byte.
	}
	p.change.ExpectedVersion, p.isConditional = new(v.getVersion()), true
	if b.kind == kindExtents {
		return p, nil
	}
	if b.requiresHole {
		if err := c.requireHole(v, b.segments[0].offset, b.end); err != nil {
			return nil, err
		}
	}
	err := c.planWrites(ctx, p, current)
	if err == nil && b.kind != kindMerge && len(current.departures) > 0 {
		err = c.restrictAbandonedWrites(p, current)
	}
	// The other plans depend on the whole version.
	if err == nil && !current.isLocked && b.kind != kindMerge {
		err = c.addTolerance(p, current.isContended)
	}
	return p, err
}

// addTolerance lets p follow the changes that it cannot undo: all but a truncation, and writes to the same ranges. That needs the
// extents of those ranges, which it reads only if isContended.
func (c *commit) addTolerance(p *plan, isContended bool) error {
	tolerance := &client.ContentsTolerance{TruncationID: p.view.info.Contents.TruncationID}
	for _, written := range p.change.Extents {
		if p.change.Kind == client.ExtentAppend {
			break
		}
		for _, replaced := range p.view.extents.intersect(written.Offset, written.End()) {
			if !isUnknown(replaced) {
				tolerance.ExtentsDigest += replaced.Hash()
			} else if c.fetchCount++; isContended && c.fetchCount <= maxDigestFetches && p.view.getVersion() != c.passedTurn {
				return c.requireExtents(p.view, written.Offset, written.End())
			} else {
				return nil
			}
		}
	}
	p.change.Attributes.Tolerance = tolerance
	return nil
}

func (c *commit) planWrites(ctx context.Context, p *plan, current conditions) (err error) {
	if p.change.Kind = client.ExtentWrite; c.batch.kind == kindAppend {
		p.change.Kind = client.ExtentAppend
	}
	if c.batch.kind == kindMerge {
		if err = c.checkTruncation(current); err == nil {
			err = c.mergeSegments(current)
		}
		if err != nil {
			return err
		}
		if c.dropped != nil {
			if p.partialError = c.dropped; len(c.uploads) == 0 {
				return c.dropped
			}
		}
	}
	p.change.UploadEpoch = p.view.info.Contents.UploadEpoch
	p.change.Extents, err = c.waitForUploads(ctx, c.uploads, p.change.UploadEpoch)
	return err
}

// requireExtents fails, usually with errRepeat, unless v has the extents from start up to end.
func (c *commit) requireExtents(v *view, start, end uint64) error {
	if offset, found := v.extents.findUnknown(start, end); found {
		return cmp.Or(c.fetchExtents(c.fileSystem.lifetime, offset), errRepeat)
	}
	return nil
}

// requireHole is requireExtents, and then fails with EUCLEAN if v has a written byte from start up to end. A compaction fills short holes.
func (c *commit) requireHole(v *view, start, end uint64) error {
	if err := c.requireExtents(v, start, end); err != nil {
		return err
	}
	if origins, err := c.traceCompactions(nil, v.extents.intersect(start, end), 1); err != nil || len(origins) == 0 {
		return err
	}
	return syscall.EUCLEAN
}

// mergeSegments sets uploads to the ranges of a kindMerge within the size of the view, as that has them, with the changed bytes.
func (c *commit) mergeSegments(current conditions) error {
	v := current.view
	ranges := listMergedRanges(c.batch.segments, v.getSize())
	for _, merged := range ranges {
		if err := c.requireExtents(v, merged.Start, merged.End); err != nil {
			return err
		}
	}
	// Another client's change elsewhere in the file costs no upload.
	if base := c.mergeBase; base != nil && slices.Equal(ranges, listMergedRanges(c.batch.segments, base.getSize())) &&
		!slices.ContainsFunc(ranges, func(r client.ByteRange) bool { return !hasSameExtents(base.extents, v.extents, r.Start, r.End) }) {
		return nil
	}
	merged := make([]*mergedRange, len(ranges))
	var origins extentList
	for index, r := range ranges {
		var err error
		if merged[index], err = c.mergeRange(current, r); merged[index] == nil {
			return cmp.Or(err, errRepeat)
		}
		origins = append(origins, merged[index].origins...)
	}
	segments, dropped := selectMergedRanges(merged, current)
	c.discardUploads(c.uploads)
	if c.uploads, c.mergeBase, c.origins, c.dropped = nil, v, origins, dropped; len(segments) > 0 {
		c.uploads = []*upload{c.startUpload(segments, v.info.Contents.UploadEpoch, 0)}
	}
	return nil
}

// listMergedRanges returns the union of the ranges of segments below size, sorted.
func listMergedRanges(segments []segment, size uint64) (ranges []client.ByteRange) {
	for _, part := range slices.SortedFunc(slices.Values(segments), func(a, b segment) int { return cmp.Compare(a.offset, b.offset) }) {
		switch last, end := len(ranges)-1, min(part.getEnd(), size); {
		case part.offset >= size:
		case last >= 0 && part.offset <= ranges[last].End:
			ranges[last].End = max(ranges[last].End, end)
		default:
			ranges = append(ranges, client.ByteRange{Start: part.offset, End: end})
		}
	}
	return ranges
}
