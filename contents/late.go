package contents

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
)

var errSuperseded = fmt.Errorf("the close of the file gave up, and another client has changed it since: %w", syscall.EIO)

// lateWrites describes the batches on which one close has given up. Their job may have been run again on another machine.
type lateWrites struct {
	// base is the view at that instant, with the later commits of this FileSystem.
	base *view
	// handles were open then.
	handles []*handle
}

// markLate makes the batches of writer late, and cancels the attempt that is in transit. Write-backs belong to no one handle.
func (s *inodeState) markLate(writer *handle) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sealQueue()
	late := &lateWrites{base: s.view, handles: slices.Collect(maps.Keys(s.handles))}
	for _, b := range s.queue {
		if b.late == nil && (b.kind == kindMerge || slices.Contains(b.writers, writer)) {
			if b.late = late; b.interrupt != nil {
				b.interrupt()
			}
		}
	}
}

// advanceLateWrites adds a change of this FileSystem to the bases, and returns their count. It requires mutex.
func (s *inodeState) advanceLateWrites(change *client.ExtentChange, result client.FileInfo) int {
	var advanced []*lateWrites
	for _, b := range s.queue {
		if late := b.late; late != nil && !slices.Contains(advanced, late) {
			if advanced = append(advanced, late); late.base.getVersion() == result.Contents.PreviousVersion {
				late.base = late.base.withChange(change, result)
			} else {
				late.base = &view{late.base.info, late.base.extents.applyChange(change, result.Attributes.Size)}
			}
		}
	}
	return len(advanced)
}

// restrictLateWrites keeps everything if the version is that of base, and nothing after a truncation. Otherwise it keeps the
// extents that do not raise the size, and whose ranges nobody has written since.
func (c *commit) restrictLateWrites(p *plan, base *view) error {
	v := p.view
	if v.getVersion() == base.getVersion() {
		return nil
	}
	if v.info.Contents.TruncationID != base.info.Contents.TruncationID || p.change.Kind == client.ExtentAppend {
		return errSuperseded
	}
	var kept []client.Extent
	for _, extent := range p.change.Extents {
		if err := c.requireExtents(v, extent.Offset, extent.End()); err != nil {
			return err
		}
		isSuperseded := extent.End() > v.getSize() || !hasSameExtents(base.extents, v.extents, extent.Offset, extent.End())
		if isSuperseded && c.batch.kind == kindMerge { // It has the other client's bytes too.
			stored := make([]byte, extent.Length)
			if isRead, err := c.readView(c.fileSystem.lifetime, v, stored, extent.Offset); !isRead {
				return cmp.Or(err, errRepeat)
			}
			isSuperseded = c.hasSupersededByte(base, v, stored, extent.Offset)
		}
		if isSuperseded {
			p.partialError = errSuperseded
		} else {
			kept = append(kept, extent)
		}
	}
	if p.change.Extents = kept; len(kept) == 0 {
		return p.partialError
	}
	return nil
}

// hasSupersededByte reports whether another client has written, between base and v, a byte that the kindMerge changes.
// stored has the bytes of v from offset on, and is overwritten. Another merge has written only the bytes that it has changed.
func (c *commit) hasSupersededByte(base, v *view, stored []byte, offset uint64) bool {
	for _, changed := range c.batch.segments {
		changed = changed.intersect(offset, offset+uint64(len(stored)))
		for index, value := range changed.data {
			position := changed.offset + uint64(index)
			if changed.base != nil && value == changed.base[index] || hasSameExtents(base.extents, v.extents, position, position+1) {
				continue
			}
			current := v.extents.intersect(position, position+1)
			if changed.base == nil || len(current) == 0 || !object.IsMerged(current[0].ObjectID) || stored[position-offset] != changed.base[index] {
				return true
			}
		}
		changed.applyTo(stored, offset)
	}
	return false
}
