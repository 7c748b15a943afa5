package rpc

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// shareDuration is the work that one goroutine takes from a poll. More is worth waking another thread for.
	shareDuration = 400 * time.Microsecond
	// maxSampledCost keeps one preempted or blocked goroutine from distorting the estimates of cost.
	maxSampledCost = time.Millisecond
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
	// streamCost is the recent time for serving a stream. It belongs to the owner.
	streamCost time.Duration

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
	// lastTime is when the previous socket was finished.
	lastTime, requestCost time.Duration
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
		w.queue = w.loop.distribute(claimed)
		w.serveQueue(buffer)
	}
}

// distribute starts workers for equal shares of the claimed sockets, and returns the last share.
func (l *eventLoop) distribute(claimed []*polledSocket) []*polledSocket {
	requestCost := time.Duration(l.requestCost.Load())
	getCost := func(polled *polledSocket) time.Duration { return cmp.Or(polled.streamCost, requestCost) }
	var remainingCost time.Duration
	for _, polled := range claimed {
		remainingCost += getCost(polled)
	}
	for shareCount := remainingCost/shareDuration + 1; shareCount > 1 && len(claimed) > 1; shareCount-- {
		size := 0
		for limit := remainingCost - remainingCost/shareCount; size < len(claimed)-1 && (size == 0 || remainingCost > limit); size++ {
			remainingCost -= getCost(claimed[size])
		}
		go (&worker{loop: l, queue: slices.Clone(claimed[:size])}).run()
		claimed = claimed[size:]
	}
	return claimed
}

// averageCost moves a moving average toward a sample.
func averageCost(average, sample time.Duration) time.Duration {
	return average + (min(sample, maxSampledCost)-average)/8
}

func (w *worker) serveQueue(buffer *readBuffer) {
	if len(w.queue) == 0 {
		return
	}
	w.isInBatch = true
	w.loop.deferred.beginBatch()
	w.requestCost, w.lastTime = time.Duration(w.loop.requestCost.Load()), w.loop.pacer.getTime()
	for len(w.queue) > 0 {
		polled := w.queue[0]
		w.queue = w.queue[1:]
		w.serve(polled, buffer)
	}
	w.loop.requestCost.Store(int64(w.requestCost))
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
		w.recordCost(polled)
		if polled.pendingEvents.CompareAndSwap(seenEvents, 0) {
			return
		}
	}
}

func (w *worker) recordCost(polled *polledSocket) {
	average, now := &w.requestCost, w.loop.pacer.getTime()
	if polled.isStream {
		average = &polled.streamCost
	}
	*average, w.lastTime = averageCost(*average, now-w.lastTime), now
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
