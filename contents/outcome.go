package contents

import (
	"fmt"
	"math"
	"slices"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// Once the partition has discarded the result of an attempt, that attempt cannot apply any more, and only the extents show whether
// it has. See journal/bugs/expired-commit-is-lost-beside-other-writes.md.

var errOutcomeLost = fmt.Errorf("the result of the commit has expired, and another client has truncated the file or written the same bytes: %w", syscall.EIO)

// resolveOutcome requires requestLock. The view stays until the outcome is known, since it must not contain a batch of the queue.
func (c *commit) resolveOutcome(p *plan) error {
	c.mayBeReferenced = true
	r := c.beginRequest()
	c.mutex.Lock()
	base := c.lastKnownExtents
	c.mutex.Unlock()
	var origins extentList
	var next *view
	err := errRepeat
	for c.waitForRepetition(err) {
		origins, next, err = c.readOrigins(p, base)
	}
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.setView(r, next, next.getVersion())
	objectIDs := map[uint64]bool{}
	for _, own := range p.change.Extents {
		objectIDs[own.ObjectID] = true
	}
	if err = p.partialError; !slices.ContainsFunc(origins, func(origin client.Extent) bool { return objectIDs[origin.ObjectID] }) {
		if p.isUnapplied(base, origins, next) {
			return errRepeat
		}
		err = errOutcomeLost
	}
	c.batch.result, c.hasCommitted = next.info, true
	c.finishBatch(err)
	return nil
}

// readOrigins returns the result of traceCompactions for the range in which p may have applied, and the view after that read.
func (c *commit) readOrigins(p *plan, base extentList) (origins extentList, next *view, err error) {
	start, end := p.change.Extents[0].Offset, p.change.Extents[len(p.change.Extents)-1].End()
	if p.change.Kind == client.ExtentAppend {
		start, end = p.view.getSize(), math.MaxInt64
	}
	var extents extentList
	for hasMore := true; hasMore && (next == nil || start < end); {
		page, err := c.metadata.ReadExtents(c.fileSystem.lifetime, c.number, start, 0)
		if err != nil {
			return nil, nil, err
		}
		extents = append(extents, extentList(page.Extents).intersect(start, end)...)
		if next, hasMore = c.getView().withPage(start, page), page.HasMore; hasMore {
			start = page.Extents[len(page.Extents)-1].End()
		}
	}
	origins, err = c.traceCompactions(base, extents, math.MaxInt)
	return origins, next, err
}

// isUnapplied reports whether origins, which have no object of p, exclude that p has applied and was replaced. base precedes p.
func (p *plan) isUnapplied(base, origins extentList, next *view) bool {
	mayHaveRemovedBytes := inode.MayHaveRemovedBytes(p.view.info.Contents.TruncationID, next.info.Contents.TruncationID)
	if p.change.Kind == client.ExtentAppend {
		// A later append would lie behind p, so other writes would have to cover its length without a gap.
		var runStart, runEnd uint64
		for _, origin := range origins {
			if object.IsAppended(origin.ObjectID) {
				continue
			}
			if origin.Offset != runEnd {
				runStart = origin.Offset
			}
			if runEnd = origin.End(); runEnd-runStart >= p.change.Extents[len(p.change.Extents)-1].End() {
				return false
			}
		}
		return !mayHaveRemovedBytes
	}
	for _, written := range p.change.Extents {
		var replacedCount uint64
		for _, origin := range origins.intersect(written.Offset, written.End()) {
			for _, former := range base.intersect(origin.Offset, origin.End()) {
				if hasSameExtents(base, origins, former.Offset, former.End()) {
					return true
				}
			}
			if !object.IsAppended(origin.ObjectID) {
				replacedCount += origin.Length
			}
		}
		// A hole or an append in the range lies where p would have left its bytes.
		if replacedCount < written.Length && !mayHaveRemovedBytes {
			return true
		}
	}
	return false
}
