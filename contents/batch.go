package contents

import (
	"context"
	"slices"
	"sort"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

const (
	// objectLength is the count of buffered bytes at which an upload starts.
	objectLength = 8 << 20
	// maxSegmentCapacity bounds the memory into which small sequential writes are merged.
	maxSegmentCapacity = 256 << 10
	// writeOverhead is the buffer space that a write takes besides its bytes.
	writeOverhead = 64
	// maxSmallBatches bounds the batches of an inode that the buffer space does not bound, and so the delay of a commit.
	maxSmallBatches = 16
	// maxSmallSpills bounds the objects of one append that other writers' need for space cuts short while some space is about to return.
	maxSmallSpills = 120
)

type batchKind int

const (
	// kindWrite has segments that are sorted and do not overlap.
	kindWrite batchKind = iota
	// kindAppend has consecutive segments, with offsets from zero on.
	kindAppend
	// kindMerge has segments in the order of their writes. Only the bytes that differ from their bases count.
	kindMerge
	// kindExtents has only change, and kindAttributes only change.Attributes.
	kindExtents
	kindAttributes
)

// segment is a part of a write. Its bytes are immutable, but data may grow within its capacity.
type segment struct {
	offset     uint64
	data, base []byte
	// writer is nil for a write-back.
	writer *handle
	// isMerged is for object.WriteMerged, and isAppended for object.WriteAppended.
	isMerged, isAppended bool
	// sources is for object.WriteCompacted, whose object has one segment.
	sources extentList
}

func (s segment) getEnd() uint64 { return s.offset + uint64(len(s.data)) }

// intersect returns the part from start up to end, which cannot grow.
func (s segment) intersect(start, end uint64) segment {
	if start, end = max(start, s.offset), min(end, s.getEnd()); start >= end {
		return segment{}
	}
	first, last := start-s.offset, end-s.offset
	if s.offset, s.data = start, s.data[first:last:last]; s.base != nil {
		s.base = s.base[first:last]
	}
	return s
}

// applyTo writes the segment into buffer, which holds the bytes of the file from offset on.
func (s segment) applyTo(buffer []byte, offset uint64) {
	if s = s.intersect(offset, offset+uint64(len(buffer))); len(s.data) == 0 {
		return
	}
	if buffer = buffer[s.offset-offset:]; s.base == nil {
		copy(buffer, s.data)
		return
	}
	for index, value := range s.data {
		if value != s.base[index] {
			buffer[index] = value
		}
	}
}

// batch is the changes of one commit. inodeState.mutex guards it. Its writes are immutable once it is sealed.
type batch struct {
	kind     batchKind
	segments []segment
	// end is the highest end of a segment.
	end uint64
	// reservedBytes is the buffer space of segments.
	reservedBytes int64
	change        client.ExtentChange
	// metadata has the credentials of a writer, who is root only if all are.
	metadata *client.FileSystem
	writers  []*handle
	// isIncomplete is set while inodeState.record has only a part of one call, which alone may end or discard it.
	isIncomplete bool
	// isLocked is set if a write was made under a lock.
	isLocked bool
	// requiresHole is set if the commit must replace no extent. The batch has one segment.
	requiresHole bool
	// departures has the writers that no longer wait for the commit. The key of a kindMerge is nil.
	departures map[*handle]*departure
	// failedMapperCount is the sum of Job.CountFailedMappers, as of the addition of each of jobs.
	failedMapperCount int
	// jobs has those whose stores a kindMerge may contain. hasFailedWriter is set once a Flush or a File without a Job has abandoned it.
	jobs            []Job
	hasFailedWriter bool
	// isOverdue is set once CommitChanges has returned before the commit of this kindMerge.
	isOverdue bool

	// With isAwaited, the batch is sealed as soon as it is the first of the queue.
	isSealed, isAwaited bool
	timer               *time.Timer
	// uploads store the segments. Only an append can have several.
	uploads []*upload
	// interrupt ends the current attempt of the commit. It is nil before the first.
	interrupt context.CancelFunc
	// The caller of a synchronous batch waits for its result, or sets isAbandoned. Nobody else learns of its failure.
	isSynchronous, isAbandoned bool
	// done is closed once result and err are set.
	done   chan struct{}
	result client.FileInfo
	err    error
}

func (b *batch) isFull() bool {
	// One write adds at most two segments.
	return b.reservedBytes >= objectLength || len(b.segments) > inode.MaxChangedExtents-2
}

func (b *batch) getSizeAfter(size uint64) uint64 {
	switch {
	case b.isSynchronous || b.kind == kindMerge:
		return size
	case b.kind == kindAppend:
		return size + b.end
	}
	return max(size, b.end)
}

// addSegment copies data and base. The offset of an append is ignored.
func (b *batch) addSegment(writer *handle, offset uint64, data, base []byte) {
	if b.kind == kindAppend {
		offset = b.end
	}
	end := offset + uint64(len(data))
	b.end = max(b.end, end)
	if b.kind == kindMerge {
		b.segments = append(b.segments, segment{offset: offset, data: slices.Clone(data), base: slices.Clone(base)})
		return
	}
	first, last := b.findSegments(offset, end)
	added := segment{offset: offset, writer: writer, isAppended: b.kind == kindAppend}
	if first > 0 && first == last && b.segments[first-1].getEnd() == offset && b.segments[first-1].writer == writer {
		previous := &b.segments[first-1]
		if cap(previous.data)-len(previous.data) >= len(data) {
			previous.data = append(previous.data, data...)
			return
		}
		if capacity := min(2*len(previous.data), maxSegmentCapacity); capacity >= 2*len(data) {
			added.data = make([]byte, 0, capacity)
		}
	}
	added.data = append(added.data, data...)
	replacement := []segment{added}
	if first < last {
		replacement = []segment{b.segments[first].intersect(0, offset), added, b.segments[last-1].intersect(end, b.end)}
	}
	b.segments = slices.Replace(b.segments, first, last, slices.DeleteFunc(replacement, func(s segment) bool { return len(s.data) == 0 })...)
}

// findSegments returns the indexes of the segments that may intersect the range from start up to end.
func (b *batch) findSegments(start, end uint64) (first, last int) {
	if b.kind == kindMerge {
		return 0, len(b.segments)
	}
	return sort.Search(len(b.segments), func(index int) bool { return b.segments[index].getEnd() > start }),
		sort.Search(len(b.segments), func(index int) bool { return b.segments[index].offset >= end })
}

func (b *batch) addWriter(h *handle, metadata *client.FileSystem) {
	if !slices.Contains(b.writers, h) {
		b.writers = append(b.writers, h)
	}
	if b.metadata == nil || metadata.Credentials().UID != 0 {
		b.metadata = metadata
	}
	b.isLocked = b.isLocked || h.state.lockCount > 0
}
