package namespace

import (
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// An extent is stored under its inode and its end, so that a seek finds the one that contains an offset:
//
//	object id: 8 | length: uvarint | object offset: uvarint | bytes of the object after the extent: uvarint
//
// An object that several extents name has a row with their count. Most objects have one extent, and no such row.
// A file that has had more than maxScannedExtents has an object index: a row for every object, and one under its bare number.

// maxScannedExtents bounds the scan of reusesObject, which delays every commit of the partition.
const maxScannedExtents = 256

// nominalExtentSize is what one more extent is assumed to add at the memory limit.
const nominalExtentSize = 2*numberSize + 16

func encodePair(first, second uint64) (key [2 * numberSize]byte) {
	binary.BigEndian.PutUint64(key[:], first)
	binary.BigEndian.PutUint64(key[numberSize:], second)
	return key
}

func decodeExtent(end uint64, value []byte) (extent inode.Extent, isValid bool) {
	var remainder uint64
	if len(value) < numberSize || !decodeUvarints(value[numberSize:], &extent.Length, &extent.ObjectOffset, &remainder) {
		return extent, false
	}
	if extent.Offset, extent.ObjectID = end-extent.Length, decodeNumber(value); extent.ObjectID != 0 {
		extent.ObjectLength = extent.ObjectOffset + extent.Length + remainder
	}
	return extent, extent.Length > 0 && extent.Length <= end && end <= math.MaxInt64 && (extent.ObjectID == 0 || isWithinObject(extent))
}

func isWithinObject(extent inode.Extent) bool {
	return extent.ObjectLength <= inode.MaxObjectLength && extent.Length <= extent.ObjectLength && extent.ObjectOffset <= extent.ObjectLength-extent.Length
}

// listStoredExtents iterates over the rows of an inode that intersect the range from start up to end.
func (t *Tables) listStoredExtents(number, start, end uint64) iter.Seq[inode.Extent] {
	return func(yield func(inode.Extent) bool) {
		if start >= end {
			return
		}
		var cursor btree.Cursor
		key := encodePair(number, start+1)
		for cursor.Seek(t.trees[tableExtents], key[:]); isAtPrefix(&cursor, key[:numberSize]); cursor.Next() {
			if extent, _ := decodeExtent(decodeNumber(cursor.Key()[numberSize:]), cursor.Value()); extent.Offset >= end || !yield(extent) {
				return
			}
		}
	}
}

// listExtents is listStoredExtents with the extent that stands for a content file.
func (t *Tables) listExtents(number uint64, contents *fileContents, start, end uint64) iter.Seq[inode.Extent] {
	if contents.format != pb.LayoutFormat_LAYOUT_FORMAT_CONTENT_FILE {
		return t.listStoredExtents(number, start, end)
	}
	return func(yield func(inode.Extent) bool) {
		if extent := contents.getContentFileExtent(); extent.Intersect(start, end).Length > 0 {
			yield(extent)
		}
	}
}

// Extents iterates over the extents of a linked, retained or removed inode.
func (t *Tables) Extents(number uint64) iter.Seq[inode.Extent] {
	attributes, _ := t.getReadableInode(number)
	contents := t.getContents(number, &attributes)
	return t.listExtents(number, &contents, 0, math.MaxUint64)
}

func (t *Tables) readExtents(view ReadView, read *pb.Read, response *pb.Response) syscall.Errno {
	attributes, found := t.findInode(view, read)
	if errno := getFirstErrno(errnoUnless(found, syscall.ESTALE), checkRegularFile(&attributes)); errno != 0 {
		return errno
	}
	response.Inode, response.Attributes, response.Contents = read.Inode, attributes.Append(response.Attributes), t.DescribeContents(read.Inode)
	contents, end := t.getContents(read.Inode, &attributes), read.EndOffset
	if end == 0 {
		end = math.MaxUint64
	}
	for extent := range t.listExtents(read.Inode, &contents, read.StartOffset, end) {
		if response.HasMore = len(response.Contents.Extents) == getPageLimit(read); response.HasMore {
			break
		}
		response.Contents.Extents = append(response.Contents.Extents, extent.Encode())
	}
	return 0
}

// extentEditor changes the extents of one file, and keeps its header and the counts of its objects.
type extentEditor struct {
	tables *Tables
	number uint64
	header contentsHeader
	// extentCounts has the objects that the change has met.
	extentCounts map[uint64]uint64
}

func (t *Tables) changeExtents(step *pb.Step) {
	editor := extentEditor{tables: t, number: step.Inode, extentCounts: map[uint64]uint64{}}
	editor.header, _ = decodeContentsHeader(t.GetLayout(step.Inode))
	next, _ := decodeContentsHeader(step.Value)
	editor.header.version, editor.header.truncationID = next.version, next.truncationID
	change := step.ExtentChange
	for _, added := range change.GetExtents() {
		editor.extentCounts[added.ObjectId] = 0
	}
	editor.removeRange(change.GetStart(), change.GetEnd())
	for _, added := range change.GetExtents() {
		extent := inode.DecodeExtent(added)
		editor.removeRange(extent.Offset, extent.End())
		editor.insertExtent(extent)
	}
	editor.storeExtentCounts()
	if editor.header.extentCount == 0 {
		t.deleteObjectIndex(step.Inode)
	} else if editor.header.extentCount > maxScannedExtents && t.version >= pb.CommandVersion_COMMAND_VERSION_4 && !t.hasObjectIndex(step.Inode) {
		t.buildObjectIndex(step.Inode)
	}
	t.putValue(step.Inode, valueLayout, nil, editor.header.encode())
}

func (t *Tables) hasObjectIndex(number uint64) bool {
	key := encodeNumber(number)
	return t.getValue(tableExtentCounts, key[:]) != nil
}

func (t *Tables) buildObjectIndex(number uint64) {
	key, editor := encodeNumber(number), extentEditor{tables: t, number: number, extentCounts: map[uint64]uint64{}}
	t.putRow(tableExtentCounts, key[:], []byte{0})
	for extent := range t.listStoredExtents(number, 0, math.MaxUint64) {
		editor.extentCounts[extent.ObjectID]++
	}
	editor.storeExtentCounts()
}

// deleteObjectIndex takes a file that loses all its extents, and with them the rows of its objects.
func (t *Tables) deleteObjectIndex(number uint64) {
	key := encodeNumber(number)
	t.deleteRow(tableExtentCounts, key[:])
}

// deleteExtents removes all extents of an inode, and returns their count.
func (t *Tables) deleteExtents(number uint64) int {
	editor := extentEditor{tables: t, number: number, extentCounts: map[uint64]uint64{}}
	t.deleteObjectIndex(number)
	defer editor.storeExtentCounts()
	return editor.removeRange(0, math.MaxUint64)
}

// removeRange returns the count of the extents that it has removed or trimmed.
func (e *extentEditor) removeRange(start, end uint64) int {
	extents := slices.Collect(e.tables.listStoredExtents(e.number, start, end))
	for _, extent := range extents {
		if _, isKnown := e.extentCounts[extent.ObjectID]; !isKnown {
			e.extentCounts[extent.ObjectID] = e.tables.getExtentCount(e.number, extent.ObjectID)
		}
		key := encodePair(e.number, extent.End())
		e.tables.deleteRow(tableExtents, key[:])
		e.extentCounts[extent.ObjectID] -= min(e.extentCounts[extent.ObjectID], 1)
		e.header.allocatedBytes -= extent.Length
		e.header.extentCount--
		e.insertExtent(extent.Intersect(0, start))
		e.insertExtent(extent.Intersect(end, math.MaxUint64))
	}
	return len(extents)
}

func (e *extentEditor) insertExtent(extent inode.Extent) {
	if extent.Length == 0 {
		return
	}
	var buffer [numberSize + 3*binary.MaxVarintLen64]byte
	var remainder uint64
	if extent.ObjectID != 0 {
		remainder = extent.ObjectLength - extent.ObjectOffset - extent.Length
	}
	key, value := encodePair(e.number, extent.End()), binary.BigEndian.AppendUint64(buffer[:0], extent.ObjectID)
	for _, field := range [...]uint64{extent.Length, extent.ObjectOffset, remainder} {
		value = binary.AppendUvarint(value, field)
	}
	e.tables.putRow(tableExtents, key[:], value)
	e.extentCounts[extent.ObjectID]++
	e.header.allocatedBytes += extent.Length
	e.header.extentCount++
}

// storeExtentCounts also queues the objects that have lost their last extent.
func (e *extentEditor) storeExtentCounts() {
	hasIndex := e.tables.hasObjectIndex(e.number)
	for _, objectID := range slices.Sorted(maps.Keys(e.extentCounts)) {
		key, count := encodePair(e.number, objectID), e.extentCounts[objectID]
		if count > 1 || count == 1 && hasIndex {
			e.tables.putRow(tableExtentCounts, key[:], binary.AppendUvarint(nil, count))
		} else {
			e.tables.deleteRow(tableExtentCounts, key[:])
		}
		if count == 0 {
			e.tables.putRow(tableGarbage, key[:], nil)
		}
	}
}

// getExtentCount returns how many extents name an object that at least one names.
func (t *Tables) getExtentCount(number, objectID uint64) uint64 {
	key := encodePair(number, objectID)
	count, _ := binary.Uvarint(t.getValue(tableExtentCounts, key[:]))
	return max(count, 1)
}

// VerifyExtents returns an error if the extents of a linked, retained or removed inode contradict each other, its size, its
// header or the counts of its objects.
func (t *Tables) VerifyExtents(number uint64) error {
	attributes, _ := t.getReadableInode(number)
	contents := t.getContents(number, &attributes)
	if contents.format != pb.LayoutFormat_LAYOUT_FORMAT_EXTENTS {
		contents.contentsHeader = contentsHeader{}
	}
	var end, allocatedBytes uint64
	var extentCount uint32
	extentCounts := map[uint64]uint64{}
	for extent := range t.listStoredExtents(number, 0, math.MaxUint64) {
		if extent.Offset < end || extent.End() > attributes.Size {
			return fmt.Errorf("the extent from %d to %d overlaps its predecessor or passes the size %d", extent.Offset, extent.End(), attributes.Size)
		}
		end, allocatedBytes, extentCount = extent.End(), allocatedBytes+extent.Length, extentCount+1
		extentCounts[extent.ObjectID]++
	}
	if allocatedBytes != contents.allocatedBytes || extentCount != contents.extentCount {
		return fmt.Errorf("%d extents have %d bytes, but the header states %d with %d", extentCount, allocatedBytes, contents.extentCount, contents.allocatedBytes)
	}
	for objectID, count := range extentCounts {
		if stored := t.getExtentCount(number, objectID); stored != count {
			return fmt.Errorf("%d extents name object %016x, but its stored count is %d", count, objectID, stored)
		}
	}
	return nil
}
