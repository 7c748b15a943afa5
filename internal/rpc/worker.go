package rpc

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// socketServiceTime estimates one read, request and reply.
	socketServiceTime = 12 * time.Microsecond
	// minSocketsPerWorker is the least work that is worth waking another thread.
	minSocketsPerWorker = 12
	// maxSharedChunkSize is the largest read that is served while other sockets wait for the same goroutine.
	maxSharedChunkSize = 8 << 10
)

// polledSocket is a socket of an eventLoop.
type polledSocket struct {
	descriptor int
	isStream   bool
	consume    func(chunk []byte) error
	// finished receives the cause of the end from the last owner.
	finished chan error
	// pendingEvents is zero while the socket has no owner.
	pendingEvents atomic.Int32
	// owner is the worker that reads the socket.
	owner *worker

	// These belong to the dispatcher.
	window     uint32
	eventCount int
	// isUrgent is guarded by eventLoop.mutex.
	isUrgent bool
}

// claim records an event, and reports whether the caller has become the owner.
func (p *polledSocket) claim() bool { return p.pendingEvents.Add(1) == 1 }

// worker is a goroutine that serves a batch of claimed sockets.
type worker struct {
	loop         *eventLoop
	queue        []*polledSocket
	isDispatcher bool
	isInBatch    bool
}

func (w *worker) run() {
	buffer := acquireReadBuffer()
	defer buffer.release()
	w.serveQueue(buffer)
	var claimed []*polledSocket
	for w.isDispatcher {
		w.loop.pacer.finishCycle()
		var err error
		if claimed, err = w.loop.waitForSockets(claimed[:0]); err != nil {
			close(w.loop.stopped)
			return
		}
		// The batch is divided so that each share takes about one interval.
		maxShareSize := max(minSocketsPerWorker, int(w.loop.pacer.interval/socketServiceTime))
		w.queue = claimed
		for shareCount := (len(claimed) + maxShareSize - 1) / maxShareSize; shareCount > 1; shareCount-- {
			keptCount := len(w.queue) - len(w.queue)/shareCount
			go (&worker{loop: w.loop, queue: slices.Clone(w.queue[keptCount:])}).run()
			w.queue = w.queue[:keptCount]
		}
		w.serveQueue(buffer)
	}
}

func (w *worker) serveQueue(buffer *readBuffer) {
	if len(w.queue) == 0 {
		return
	}
	w.isInBatch = true
	w.loop.deferred.beginBatch()
	for len(w.queue) > 0 {
		polled := w.queue[0]
		w.queue = w.queue[1:]
		w.serve(polled, buffer)
	}
	w.endBatch()
}

func (w *worker) endBatch() {
	if w.isInBatch {
		w.isInBatch = false
		w.loop.deferred.endBatch()
	}
}

// serve reads a socket until no event for it is pending, and then gives up its ownership.
func (w *worker) serve(polled *polledSocket, buffer *readBuffer) {
	for readCount := 0; ; {
		seenEvents := polled.pendingEvents.Load()
		polled.owner = w
		if err := drainSocket(uintptr(polled.descriptor), buffer, func(chunk []byte) error {
			if readCount++; len(chunk) > maxSharedChunkSize || readCount > 2 {
				w.detach()
			}
			return polled.consume(chunk)
		}); err != nil {
			polled.finished <- err
			return
		}
		if polled.pendingEvents.CompareAndSwap(seenEvents, 0) {
			return
		}
	}
}

// detach passes the worker's other duties to a new goroutine, so that the current socket may take long.
func (w *worker) detach() {
	if len(w.queue) > 0 || w.isDispatcher {
		go (&worker{loop: w.loop, queue: w.queue, isDispatcher: w.isDispatcher}).run()
		w.queue, w.isDispatcher = nil, false
	}
	w.endBatch()
}

// deferredFlushes holds back the writes to streams while a batch runs, so that each peer gets one per batch.
type deferredFlushes struct {
	mutex       sync.Mutex
	batchCount  int
	connections []*connection
}

func (d *deferredFlushes) beginBatch() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.batchCount++
}

// add reports whether c will be flushed at the end of a running batch.
func (d *deferredFlushes) add(c *connection) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.batchCount > 0 && !slices.Contains(d.connections, c) {
		d.connections = append(d.connections, c)
	}
	return d.batchCount > 0
}

func (d *deferredFlushes) endBatch() {
	var buffer [32]*connection
	d.mutex.Lock()
	d.batchCount--
	due := append(buffer[:0], d.connections...)
	clear(d.connections)
	d.connections = d.connections[:0]
	d.mutex.Unlock()
	for _, c := range due {
		c.flush()
	}
}
