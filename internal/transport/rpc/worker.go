package rpc

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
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

	// isLate tells the owner that the socket waited for longer than maxQueueDelay.
	isLate bool

	// These belong to the dispatcher.
	claimedAt  time.Duration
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
	hasSlot      bool
	isInBatch    bool
	// lastTime is when the previous socket was finished.
	lastTime, requestCost time.Duration
	// serviceTime is the sum of the costs of this batch.
	serviceTime time.Duration
}

func (w *worker) run() {
	growStack(0)
	buffer := acquireReadBuffer()
	defer buffer.release()
	w.serveQueue(buffer)
	for w.isDispatcher {
		var err error
		if w.queue, err = w.loop.takeShare(); err != nil {
			close(w.loop.stopped)
			return
		}
		w.serveQueue(buffer)
	}
	w.releaseSlot()
}

// growStack gives a new goroutine the stack that a Raft round needs. Growing an empty stack once is much cheaper
// than doubling a deep one several times.
//
//go:noinline
func growStack(index int) byte {
	var frame [12 << 10]byte
	return frame[index]
}

// releaseSlot stops counting the worker against the limit of the loop.
func (w *worker) releaseSlot() {
	if w.hasSlot {
		w.hasSlot = false
		w.loop.backlog.releaseSlot()
	}
}

// averageCost moves a moving average toward a sample.
func averageCost(average, sample time.Duration) time.Duration {
	return average + (sample-average)/8
}

func (w *worker) serveQueue(buffer *readBuffer) {
	if len(w.queue) == 0 {
		return
	}
	w.isInBatch = true
	w.loop.deferred.beginBatch()
	w.requestCost, w.lastTime, w.serviceTime = time.Duration(w.loop.requestCost.Load()), w.loop.pacer.getTime(), 0
	for len(w.queue) > 0 {
		polled := w.queue[0]
		w.queue = w.queue[1:]
		w.serve(polled, buffer)
	}
	w.loop.requestCost.Store(int64(w.requestCost))
	w.loop.pacer.serviceTime.Add(int64(w.serviceTime))
	w.endBatch()
}

func (w *worker) endBatch() {
	if w.isInBatch {
		w.isInBatch = false
		w.loop.deferred.endBatch()
	}
}

// serve gives a socket one read, and then gives up its ownership. If more input is pending, the socket goes
// through the poll again, so that connections take turns however much one of them sends. A stream carries the
// work of many clients, and is drained.
func (w *worker) serve(polled *polledSocket, buffer *readBuffer) {
	seenEvents := polled.pendingEvents.Load()
	polled.owner = w
	consume := func(chunk []byte) error {
		if len(chunk) > maxSharedChunkSize {
			w.detach()
		}
		return polled.consume(chunk)
	}
	isDrained, err := readSocket(uintptr(polled.descriptor), buffer, consume)
	for polled.isStream && !isDrained && err == nil {
		w.detach()
		isDrained, err = readSocket(uintptr(polled.descriptor), buffer, consume)
	}
	if err != nil {
		polled.finished <- err
		return
	}
	w.recordCost(polled)
	if !isDrained || !polled.pendingEvents.CompareAndSwap(seenEvents, 0) {
		w.loop.requeue(polled)
	}
}

func (w *worker) recordCost(polled *polledSocket) {
	average, now := &w.requestCost, w.loop.pacer.getTime()
	if polled.isStream {
		average = &polled.streamCost
	}
	cost := min(now-w.lastTime, maxSampledCost)
	*average, w.serviceTime, w.lastTime = averageCost(*average, cost), w.serviceTime+cost, now
}

// detach passes the worker's other duties to a new goroutine, so that the current socket may take long.
func (w *worker) detach() {
	if len(w.queue) > 0 || w.isDispatcher {
		if w.isDispatcher {
			w.hasSlot = true
			w.loop.backlog.workerCount.Add(1)
			go (&worker{loop: w.loop, queue: w.queue, isDispatcher: true}).run()
		} else {
			w.loop.startWorker(w.queue)
		}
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
