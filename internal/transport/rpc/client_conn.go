package rpc

import (
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxPendingCallCount bounds the calls of one connection that have no reply.
	maxPendingCallCount = 1 << 16

	// Silence is counted in checks, not in elapsed time, so that a pause of this process is not taken
	// for a failure of the peer.
	checksPerFailureTimeout = 4
	checksBeforePing        = 2

	// A peer that responds only after checksBeforePing is overloaded, and a new connection would repeat every request.
	// For slowPeerMemory, the failure timeout of a client is slowPeerFactor times as long.
	slowPeerFactor = 4
	slowPeerMemory = 30 * time.Second
)

// clientConn is the entry of one address in a Pool: a dial in progress, an established connection, or
// a recent dial failure.
type clientConn struct {
	pool          *Pool
	address       string
	lastUsedEpoch uint64 // guarded by pool.mutex
	dialDone      chan struct{}
	// connection is nil until the handshake has succeeded.
	connection atomic.Pointer[connection]
	// handshake is set during a dial with TLS.
	handshake atomic.Pointer[dialWatch]

	// isAwaitingInput means that nothing has arrived since the last request, which may be cancelled.
	isAwaitingInput  atomic.Bool
	silentCheckCount atomic.Int32
	lastSlowResponse atomic.Pointer[time.Time]
	// backlog is the server's last AnnounceBacklog, or nil.
	backlog atomic.Pointer[backlogNotice]
	// cancelledAt is the last time at which a caller cancelled its call during a backlog, or nil.
	cancelledAt atomic.Pointer[time.Time]
	// isReading is set during a batch. batchDone, if set, is closed at its end.
	isReading atomic.Bool
	batchDone atomic.Pointer[chan struct{}]

	// hasHeldRequests is what the last reply found. It belongs to the reader.
	hasHeldRequests bool

	mutex         sync.Mutex
	calls         map[uint64]*call
	lastRequestID uint64
	// held has the requests that wait for the dial or for window, the oldest call first. Some may have been withdrawn.
	held []heldRequest
	// heldCount and unsentSize are the number and the size of the others.
	heldCount  int
	unsentSize int64
	window     callWindow
	err        error
}

type heldRequest struct {
	requestID uint64
	// startedAt is the time of the call's first attempt.
	startedAt time.Time
}

func (c *clientConn) getError() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.err
}

func (c *clientConn) hasCalls() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.calls) > 0
}

// describe is Pool.DescribeConnection.
func (c *clientConn) describe() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.err != nil:
		return c.err.Error()
	case c.connection.Load() == nil:
		return "still connecting"
	}
	silence := time.Duration(c.silentCheckCount.Load()) * c.pool.transport.failureTimeout / checksPerFailureTimeout
	text := fmt.Sprintf("connected, silent for %s, %d requests unanswered and %d held back", silence, len(c.calls)-c.heldCount, c.heldCount)
	if c.getAnnouncedBacklog() > 0 {
		text += ", the server has announced a backlog"
	}
	if c.hasUnreadInput() {
		text += ", this client is behind with reading"
	}
	return text
}

func (c *clientConn) flush() {
	if established := c.connection.Load(); established != nil {
		established.flush()
	}
}

// submit registers pending and queues its request. After an error it has done neither.
func (c *clientConn) submit(pending *call, request Message) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		return c.err
	}
	if len(c.calls) >= maxPendingCallCount {
		return fmt.Errorf("%w: %d calls to %s are pending", ErrOverloaded, len(c.calls), c.address)
	}
	c.lastRequestID = (c.lastRequestID + 1) & sequenceMask
	pending.requestID = c.lastRequestID
	var err error
	if established := c.connection.Load(); established != nil && c.heldCount == 0 && c.window.admitsNew(len(c.calls)) {
		err = c.queueRequestLocked(established, pending, request)
	} else {
		err = c.holdRequestLocked(pending, request)
	}
	if err == nil {
		c.calls[pending.requestID] = pending
	}
	return err
}

func (c *clientConn) queueRequestLocked(established *connection, pending *call, request Message) error {
	requestID := encodeRequestID(pending.requestID, c.getStatedTiming(pending.timing))
	err := established.queueFrame(frameHeader{kind: frameRequest, code: uint8(pending.method), requestID: requestID}, request)
	if err == nil {
		pending.mayExecute = true
		c.isAwaitingInput.Store(true)
	}
	return err
}

// holdRequestLocked keeps the request with its call, so that a call that ends meanwhile is certainly not sent.
func (c *clientConn) holdRequestLocked(pending *call, request Message) error {
	payloadSize, err := measurePayload(request)
	if err != nil {
		return err
	}
	if c.unsentSize+int64(frameHeaderSize+payloadSize) > maxQueuedSize {
		return newQueueFullError(c.unsentSize)
	}
	encoded, err := appendFrame(nil, frameHeader{}, request, payloadSize)
	if err != nil {
		return err
	}
	pending.heldFrame = encoded
	added := heldRequest{pending.requestID, time.Now().Add(-pending.timing.Age)}
	index := sort.Search(len(c.held), func(index int) bool { return c.held[index].startedAt.After(added.startedAt) })
	c.held, c.heldCount = slices.Insert(c.held, index, added), c.heldCount+1
	c.unsentSize += int64(len(encoded))
	return nil
}

// withdraw removes pending if it has not completed, and otherwise consumes its signal.
func (c *clientConn) withdraw(pending *call) (wasComplete bool) {
	defer c.sendHeldRequests()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	select {
	case <-pending.done:
		return true
	default:
		delete(c.calls, pending.requestID)
		c.releaseHeldFrameLocked(pending)
		return false
	}
}

func (c *clientConn) releaseHeldFrameLocked(pending *call) {
	if pending.heldFrame == nil {
		return
	}
	c.unsentSize, pending.heldFrame = c.unsentSize-int64(len(pending.heldFrame)), nil
	if c.heldCount--; c.heldCount == 0 {
		c.held = nil
	}
}

// connect dials, and leaves an established connection to a new goroutine, whose stack the handshake
// has not grown.
func (c *clientConn) connect(watch *dialWatch) {
	pool := c.pool
	established, err := pool.transport.dial(pool.ctx, c.address, streamNone, watch)
	if err != nil {
		watch.finish()
		if pool.ctx.Err() != nil {
			err = ErrClosed
		}
		pool.evictIdleConnections(isOutOfDescriptors(err))
		c.failCalls(err, IsConfigurationError(err))
		close(c.dialDone)
		select {
		case <-time.After(dialRetryDelay):
		case <-pool.ctx.Done():
		}
		pool.removeConnection(c)
		return
	}
	pool.evictIdleConnections(established.socket.hasReservedDescriptor)
	c.connection.Store(established)
	watch.finish()
	c.sendHeldRequests()
	close(c.dialDone)
	if pool.ctx.Err() != nil { // Pool.Close may have missed the connection.
		_ = established.close(ErrClosed)
	}
	pool.armMonitor()
	pool.goroutines.Go(func() { c.receiveReplies(established) })
}

// sendHeldRequests sends as many as the window allows, once the dial has succeeded.
func (c *clientConn) sendHeldRequests() {
	if established := c.connection.Load(); established != nil {
		c.sendHeldRequestsOn(established, maxQueuedSize)
	}
}

// sendHeldRequestsOn sends nothing if the held requests exceed maxSize bytes.
func (c *clientConn) sendHeldRequestsOn(established *connection, maxSize int64) {
	hasQueued := false
	c.mutex.Lock()
	for c.heldCount > 0 && c.unsentSize <= maxSize && c.window.admits(len(c.calls)-c.heldCount) {
		pending, startedAt := c.calls[c.held[0].requestID], c.held[0].startedAt
		if c.held = c.held[1:]; pending == nil {
			continue
		}
		timeout := pending.timing.Timeout
		pending.timing = pending.timing.Advance(time.Since(startedAt) - pending.timing.Age)
		if c.wouldExpireInBacklog(pending.timing.Timeout, timeout) {
			c.releaseHeldFrameLocked(pending)
			delete(c.calls, pending.requestID)
			pending.complete(wrapNotSent(ErrOverloaded))
			continue
		}
		request := Bytes(pending.heldFrame[frameHeaderSize:])
		c.releaseHeldFrameLocked(pending)
		if err := c.queueRequestLocked(established, pending, request); err != nil {
			delete(c.calls, pending.requestID)
			pending.complete(wrapNotSent(err))
		}
		hasQueued = true
	}
	c.mutex.Unlock()
	if hasQueued {
		established.flush()
	}
}

func (c *clientConn) receiveReplies(established *connection) {
	cause := established.receive(nil, c)
	if c.pool.config.OnDisconnect != nil {
		c.pool.config.OnDisconnect(c.address)
	}
	c.pool.removeConnection(c)
	if IsConfigurationError(cause) || cause == ErrClosed { //nolint:errorlint // Only Pool.Close passes this value.
		c.failCalls(fmt.Errorf("%w to %s: %w", ErrConnectionLost, c.address, cause), false)
	} else { // The cause is not wrapped, so that it cannot be taken for the io.EOF or errno of a file operation.
		c.failCalls(fmt.Errorf("%w to %s: %s", ErrConnectionLost, c.address, cause.Error()), false)
	}
}

// failCalls ends every call. wasRefused means that the peer has refused the handshake, and so every request.
func (c *clientConn) failCalls(cause error, wasRefused bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.err = cause
	for _, pending := range c.calls {
		if pending.mayExecute = pending.mayExecute && !wasRefused; pending.mayExecute {
			pending.complete(cause)
		} else {
			pending.complete(wrapNotSent(cause))
		}
	}
	clear(c.calls)
	c.held, c.heldCount = nil, 0
}

func (c *clientConn) beginBatch() error {
	c.isReading.Store(true)
	c.isAwaitingInput.Store(false)
	if c.silentCheckCount.Swap(0) >= checksBeforePing && c.pool.transport.local.Load().Role == RoleClient {
		c.lastSlowResponse.Store(new(time.Now()))
	}
	return c.pool.transport.checkCluster(c.connection.Load().peer.ClusterID)
}

func (c *clientConn) handleFrame(received frame) error {
	switch received.kind {
	case frameReply:
		return c.handleReply(received)
	case framePush:
		if c.pool.config.OnPush != nil {
			c.pool.config.OnPush(c.address, received.payload)
		}
		return nil
	case framePong:
		c.handlePong(received)
		return nil
	}
	return newUnexpectedFrameError(received.kind)
}

func (c *clientConn) endBatch() {
	c.signalBatchDone()
	if c.hasHeldRequests {
		c.sendHeldRequests()
	}
}

func (c *clientConn) handleReply(reply frame) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pending := c.calls[reply.requestID&sequenceMask]
	if pending == nil { // It was cancelled.
		return nil
	}
	var err error
	switch outcome := status(reply.code); outcome {
	case statusOK:
		pending.payload = acquireBuffer()
		pending.payload.data = append(pending.payload.data, reply.payload...)
	case statusHandlerError:
		err = &RemoteError{Message: string(reply.payload)}
	case statusNoHandler, statusOverloaded, statusPermissionDenied:
		pending.mayExecute = false
		err = wrapNotSent(getRefusalError(outcome, fmt.Sprintf("method %d at %s", pending.method, c.address)))
	default:
		return fmt.Errorf("%w: unknown reply status %d", errProtocol, outcome)
	}
	delete(c.calls, pending.requestID)
	c.window.recordReply(status(reply.code) == statusOverloaded, len(c.calls)-c.heldCount)
	c.hasHeldRequests = c.heldCount > 0
	pending.complete(err)
	return nil
}

// checkLiveness pings a silent peer, and closes the connection if the silence lasts. It reports
// whether another check is needed.
func (c *clientConn) checkLiveness() bool {
	established := c.connection.Load()
	if established == nil || !c.isAwaitingInput.Load() && !c.hasCalls() {
		return false
	}
	c.mutex.Lock()
	c.window.widen()
	c.mutex.Unlock()
	c.sendHeldRequests()
	if c.getAnnouncedBacklog() > 0 || c.silentCheckCount.Load() > 0 && c.hasUnreadInput() {
		return true
	}
	factor := int32(1)
	if last := c.lastSlowResponse.Load(); last != nil && time.Since(*last) < slowPeerMemory {
		factor = slowPeerFactor
	}
	switch count := c.silentCheckCount.Add(1); {
	case count > factor*checksPerFailureTimeout:
		_ = established.close(fmt.Errorf("no response for %s", time.Duration(factor)*c.pool.transport.failureTimeout))
		return false
	case count == factor*checksBeforePing:
		c.isAwaitingInput.Store(true)
		_ = established.queueFrame(frameHeader{kind: framePing}, nil) // A full queue is silence too.
		established.flush()
	}
	return true
}
