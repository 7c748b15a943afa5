package rpc

import "sync"

const (
	initialBufferSize = 1 << 10
	// maxPooledBufferSize keeps a rare large message from pinning its memory.
	maxPooledBufferSize = 512 << 10
	// readBufferSize holds two TLS records of the maximum size.
	readBufferSize = 32 << 10
)

// A connection holds buffers only while it has bytes to process. The pools contain plain memory, so
// one process can share them between transports and between synctest bubbles.
var (
	bufferPool     = sync.Pool{New: func() any { return &buffer{data: make([]byte, 0, initialBufferSize)} }}
	readBufferPool = sync.Pool{New: func() any { return new(readBuffer) }}
)

// buffer is a pooled, growable byte slice.
type buffer struct{ data []byte }

func acquireBuffer() *buffer { return bufferPool.Get().(*buffer) }

func (b *buffer) release() {
	if cap(b.data) <= maxPooledBufferSize {
		b.data = b.data[:0]
		bufferPool.Put(b)
	}
}

// readBuffer is the pooled destination of one read.
type readBuffer [readBufferSize]byte

func acquireReadBuffer() *readBuffer { return readBufferPool.Get().(*readBuffer) }

func (b *readBuffer) release() { readBufferPool.Put(b) }
