package wal

import (
	"errors"
	"io"
	"sync"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
)

const (
	// cacheChunkSize bounds the time for which one read of a ReadCache delays a commit.
	cacheChunkSize = 256 << 10
	// maxCachedChunks holds two segments of the default size.
	maxCachedChunks = 64
)

var cacheChunks = sync.Pool{New: func() any { return (*[cacheChunkSize]byte)(disk.NewAlignedBuffer(cacheChunkSize)) }}

// ReadCache serves many small reads of complete segments with few reads of the device. It bypasses the page cache, which
// would read single pages or megabytes ahead, and which the commits to the recycled file would have to invalidate.
// It is not safe for concurrent use. See journal/background-work.md.
type ReadCache struct {
	log *Log
	// chunks is by start. A chunk at the end of its file is short.
	chunks map[Position][]byte
}

// NewReadCache returns an empty cache.
func (l *Log) NewReadCache() *ReadCache { return &ReadCache{log: l, chunks: map[Position][]byte{}} }

// ReadAt is Log.ReadAt for a segment that receives no further writes.
func (c *ReadCache) ReadAt(buffer []byte, position Position) error {
	for len(buffer) > 0 {
		offset := position.getOffset() % cacheChunkSize
		start := position - Position(offset)
		if c.chunks[start] == nil {
			if len(c.chunks) == maxCachedChunks {
				return c.log.ReadAt(buffer, position)
			}
			if err := c.loadChunk(start); err != nil {
				return err
			}
		}
		if offset >= len(c.chunks[start]) {
			return io.EOF
		}
		count := copy(buffer, c.chunks[start][offset:])
		buffer, position = buffer[count:], position+Position(count)
	}
	return nil
}

func (c *ReadCache) loadChunk(start Position) error {
	file, err := c.log.config.FileSystem.OpenLog(c.log.segments.getPath(start.Segment()))
	if err != nil {
		return err
	}
	defer file.Close()
	chunk := cacheChunks.Get().(*[cacheChunkSize]byte)
	count, err := file.ReadAt(chunk[:], int64(start.getOffset()))
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	c.chunks[start] = chunk[:count]
	return nil
}

// Clear empties the cache, and recycles its memory.
func (c *ReadCache) Clear() {
	for _, chunk := range c.chunks {
		cacheChunks.Put((*[cacheChunkSize]byte)(chunk[:cacheChunkSize]))
	}
	clear(c.chunks)
}
