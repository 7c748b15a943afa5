package contents

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// A stream reads twice its length so far ahead, within these bounds, in chunks of up to maxChunkLength bytes.
	minReadAhead, maxReadAhead, maxChunkLength = 64 << 10, 8 << 20, 1 << 20
	// maxStreams bounds the streams of an inode, and maxChunks the chunks of a FileSystem.
	maxStreams, maxChunks = 8, 128
	// streamTimeout is the time after its last read at which a stream ends.
	streamTimeout = 3 * time.Second
)

var chunkPool = sync.Pool{New: func() any { return new([maxChunkLength]byte) }}

// chunk is a range of one version of a file.
type chunk struct {
	start, end uint64
	buffer     *[maxChunkLength]byte
	// done is closed once buffer and err are set.
	done chan struct{}
	err  error
}

// stream is a run of consecutive reads. A read removes it from inodeState.streams, and owns it meanwhile.
type stream struct {
	version, start, end uint64
	// chunks are consecutive, and the first one contains end.
	chunks []*chunk
	timer  *time.Timer
}

// readAhead fills buffer with the bytes of v if the read continues a stream. It returns false after any error.
func (s *inodeState) readAhead(ctx context.Context, v *view, buffer []byte, offset uint64) bool {
	current := s.removeStream(func(other *stream) bool { return other.end == offset })
	if current == nil || current.version != v.getVersion() {
		s.discardStream(current)
		current = &stream{version: v.getVersion(), start: offset}
	}
	defer s.addStream(current)
	if current.end = offset + uint64(len(buffer)); current.start == offset {
		return false
	}
	s.startChunks(current, v, offset)
	for len(buffer) > 0 && len(current.chunks) > 0 {
		first := current.chunks[0]
		if waitForSignal(ctx, first.done) != nil || first.err != nil {
			s.discardStream(current)
			return false
		}
		count := copy(buffer, first.buffer[offset-first.start:first.end-first.start])
		if buffer, offset = buffer[count:], offset+uint64(count); offset == first.end {
			current.chunks = current.chunks[1:]
			s.fileSystem.releaseChunk(first)
		}
	}
	return len(buffer) == 0
}

// startChunks follows a read of current from offset on.
func (s *inodeState) startChunks(current *stream, v *view, offset uint64) {
	length := min(max(2*(offset-current.start), minReadAhead), maxReadAhead)
	if count := len(current.chunks); count > 0 {
		offset = current.chunks[count-1].end
	} else if current.end >= v.getSize() || current.end-offset > maxReadAhead || checkLayout(v) != nil {
		return
	}
	for limit := min(current.end+length, v.getSize()); offset < limit; {
		next := &chunk{start: offset, end: min(offset+min(length, maxChunkLength), v.getSize())}
		if _, isUnknown := v.extents.findUnknown(next.start, next.end); isUnknown || !s.fileSystem.chunkSlots.TryAcquire(1) {
			return
		}
		next.buffer, next.done = chunkPool.Get().(*[maxChunkLength]byte), make(chan struct{})
		go func() {
			defer close(next.done)
			next.err = s.readExtents(s.fileSystem.lifetime, v.extents.intersect(next.start, next.end), next.buffer[:next.end-next.start], next.start)
		}()
		offset, current.chunks = next.end, append(current.chunks, next)
	}
}

func (s *inodeState) removeStream(matches func(*stream) bool) (removed *stream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.IndexFunc(s.streams, matches); index >= 0 {
		removed = s.streams[index]
		s.streams = slices.Delete(s.streams, index, index+1)
	}
	return removed
}

func (s *inodeState) addStream(added *stream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if added.timer != nil {
		added.timer.Reset(streamTimeout)
	} else if len(added.chunks) > 0 {
		added.timer = time.AfterFunc(streamTimeout, func() {
			s.discardStream(s.removeStream(func(other *stream) bool { return other == added }))
		})
	}
	s.streams = append(s.streams, added)
	s.limitStreams()
}

// limitStreams discards the least recently used streams, and all after the last release. It requires mutex.
func (s *inodeState) limitStreams() {
	for len(s.streams) > maxStreams*min(len(s.handles), 1) {
		s.discardStream(s.streams[0])
		s.streams = slices.Delete(s.streams, 0, 1)
	}
}

// discardStream accepts nil.
func (s *inodeState) discardStream(discarded *stream) {
	if discarded == nil {
		return
	}
	if discarded.timer != nil {
		discarded.timer.Stop()
	}
	for _, unused := range discarded.chunks {
		go s.fileSystem.releaseChunk(unused)
	}
	discarded.chunks = nil
}

func (s *FileSystem) releaseChunk(released *chunk) {
	<-released.done
	chunkPool.Put(released.buffer)
	s.chunkSlots.Release(1)
}
