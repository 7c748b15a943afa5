package contents

import (
	"math"
	"slices"
	"sort"

	"github.com/mulberry-render-works/rangefs/client"
)

// unknownObjectLength marks an element of an extentList that stands for a range whose extents have not been read.
const unknownObjectLength = math.MaxUint64

// extentList is sorted, without overlap, and immutable. A gap is a hole.
type extentList []client.Extent

func isUnknown(extent client.Extent) bool { return extent.ObjectLength == unknownObjectLength }

// findRange returns the elements that intersect the range from start up to end, as indexes.
func (l extentList) findRange(start, end uint64) (first, last int) {
	first = sort.Search(len(l), func(index int) bool { return l[index].End() > start })
	return first, first + sort.Search(len(l)-first, func(index int) bool { return l[first+index].Offset >= end })
}

// intersect returns the parts of the elements from start up to end.
func (l extentList) intersect(start, end uint64) extentList {
	if start >= end {
		return nil
	}
	first, last := l.findRange(start, end)
	parts := make(extentList, last-first)
	for index, extent := range l[first:last] {
		parts[index] = extent.Intersect(start, end)
	}
	return parts
}

// findUnknown returns the first offset from start up to end whose extent has not been read.
func (l extentList) findUnknown(start, end uint64) (offset uint64, found bool) {
	first, last := l.findRange(start, end)
	if index := slices.IndexFunc(l[first:last], isUnknown); index >= 0 && start < end {
		return max(start, l[first+index].Offset), true
	}
	return 0, false
}

// fillUnknown returns the list with the extents of former in each range that has not been read.
func (l extentList) fillUnknown(former extentList) extentList {
	if !slices.ContainsFunc(l, isUnknown) {
		return l
	}
	result := make(extentList, 0, max(len(l), len(former)))
	for _, extent := range l {
		if isUnknown(extent) {
			result = former.appendRange(result, extent.Offset, extent.End())
		} else {
			result = append(result, extent)
		}
	}
	return result
}

// overlay returns the list with each of extents, which are sorted, in place of its range.
func (l extentList) overlay(extents []client.Extent) extentList {
	result := make(extentList, 0, len(l)+2*len(extents))
	var start uint64
	for _, extent := range extents {
		result, start = append(l.appendRange(result, start, extent.Offset), extent), extent.End()
	}
	return l.appendRange(result, start, math.MaxUint64)
}

// replaceRange returns the list with only extents, which must not pass it, in the range from start up to end.
func (l extentList) replaceRange(start, end uint64, extents []client.Extent) extentList {
	result := l.appendRange(make(extentList, 0, len(l)+len(extents)+1), 0, start)
	return l.appendRange(append(result, extents...), end, math.MaxUint64)
}

func (l extentList) appendRange(result extentList, start, end uint64) extentList {
	first, last := l.findRange(start, end)
	if start >= end || first == last {
		return result
	}
	index := len(result)
	result = append(result, l[first:last]...)
	result[index] = result[index].Intersect(start, end)
	result[len(result)-1] = result[len(result)-1].Intersect(start, end)
	return result
}

// view is one committed version of a file. It is immutable. A compaction keeps the version, so its extents may be those of
// different instants, but they have the same bytes.
type view struct {
	// info has Contents.
	info    client.FileInfo
	extents extentList
}

func newView(info client.FileInfo) *view {
	v := &view{info: info}
	if info.Contents.ExtentCount > 0 {
		v.extents = extentList{{Length: info.Attributes.Size, ObjectLength: unknownObjectLength}}
	}
	return v
}

func (v *view) getVersion() uint64 { return v.info.Contents.Version }

func (v *view) getSize() uint64 { return v.info.Attributes.Size }

// withInfo returns the view of a later instant. It keeps the extents if the version is the same.
func (v *view) withInfo(info client.FileInfo) *view {
	// The size of a file without extents can change within one version.
	if v == nil || v.getVersion() != info.Contents.Version || v.getSize() != info.Attributes.Size {
		return newView(info)
	}
	return &view{info, v.extents}
}

// withPage is withInfo for the extents from start on.
func (v *view) withPage(start uint64, page client.ExtentPage) *view {
	next, end := v.withInfo(page.Info), uint64(math.MaxUint64)
	if count := len(page.Extents); count > 0 {
		if start = min(start, page.Extents[0].Offset); page.HasMore {
			end = page.Extents[count-1].End()
		}
	}
	if start < next.getSize() {
		next.extents = next.extents.replaceRange(start, end, page.Extents)
	}
	return next
}

// withChange returns the view after change has applied with result.
func (v *view) withChange(change *client.ExtentChange, result client.FileInfo) *view {
	next := newView(result)
	if result.Contents.PreviousVersion == v.getVersion() {
		next.extents = v.extents
	}
	next.extents = next.extents.applyChange(change, result.Attributes.Size)
	return next
}

// applyChange returns the list after a change that has left the file with size. change is nil if only the size has changed.
func (l extentList) applyChange(change *client.ExtentChange, size uint64) extentList {
	switch {
	case change == nil:
		return l.intersect(0, size)
	case change.Kind == client.ExtentWrite:
		return l.overlay(change.Extents)
	case change.Kind == client.ExtentAppend:
		extents := slices.Clone(change.Extents)
		for index := range extents {
			extents[index].Offset += size - change.Extents[len(extents)-1].End()
		}
		return l.overlay(extents)
	}
	return l.replaceRange(change.Start, change.End, change.Extents)
}

// hasSameExtents reports whether both lists are known to map the range from start up to end to the same objects.
func hasSameExtents(first, second extentList, start, end uint64) bool {
	parts := first.intersect(start, end)
	return !slices.ContainsFunc(parts, isUnknown) && slices.Equal(parts, second.intersect(start, end))
}
