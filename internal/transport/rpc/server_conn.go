package rpc

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

const (
	// corkedFlushSize is the output at which replies are written although the read buffer has more requests.
	corkedFlushSize = 64 << 10
	// backpressureSize is the unsent output at which a connection's requests are no longer read.
	backpressureSize = 1 << 20
	// FairShare is the number of unanswered requests of a client that an overloaded server refuses last.
	FairShare = 16
	// A request is read too late after maxRequestDelay, or after maxExcessDelay if more than FairShare share its read.
	maxRequestDelay, maxExcessDelay = 500 * time.Millisecond, 50 * time.Millisecond
	// maxErrorMessageSize truncates the text of a handler's error.
	maxErrorMessageSize = 16 << 10
)

// ServerConn is an accepted connection that carries calls. Its methods may be called from any
// goroutine, encode their message before they return, and never block. A peer that leaves 32 MiB
// unread is disconnected, or a client that leaves less while all clients together exceed the retention limit.
type ServerConn struct {
	// State belongs to the handlers, which use it on the connection's goroutine.
	State any

	server *Server
	// connection is a value, as is its socket, so that one prefetch loads all that a request touches.
	connection connection
	flushTask  Task
	// activeCount is the number of requests without a reply.
	activeCount   atomic.Int64
	lastUsedEpoch atomic.Uint64
	isMarked      atomic.Bool
	// isOpening prevents eviction until the handshake is complete and the requests that came with it are read.
	isOpening atomic.Bool
	// partialSize is the memory of an incomplete request, and retainedSize the last result of measureRetention.
	partialSize, retainedSize atomic.Int64

	// The remaining fields belong to the connection's goroutine.
	batchRequestCount int
	ctx               context.Context // nil until getContext
	cancel            context.CancelFunc
}

// Peer returns the dialer's identity.
func (c *ServerConn) Peer() *Peer { return &c.connection.peer }

// MarkPeer makes Server.ListMarkedPeers include the dialer while the connection is open.
func (c *ServerConn) MarkPeer() { c.isMarked.Store(true) }

// Reply sends the reply to requestID. Replies made while the connection's goroutine is handling the
// requests of one read share a write. m may be nil.
func (c *ServerConn) Reply(requestID uint64, m Message) {
	c.QueueReply(requestID, m)
	c.Flush()
}

// QueueReply is Reply without the write, which happens at the next Flush.
func (c *ServerConn) QueueReply(requestID uint64, m Message) {
	c.queueReply(requestID, statusOK, m)
}

// Flush writes the queued replies, at the end of the cycle if one is running.
func (c *ServerConn) Flush() {
	if loop := c.server.loop; loop == nil || !loop.deferTask(&c.flushTask) {
		c.flushNow()
	}
}

func (c *ServerConn) flushNow() {
	c.connection.flush()
	c.checkRetention()
}

// ReplyError makes the call fail with a *RemoteError that has the text of err.
func (c *ServerConn) ReplyError(requestID uint64, err error) {
	c.queueReply(requestID, statusHandlerError, encodeError(err))
	c.Flush()
}

// ReplyOverloaded refuses a request that was not executed. The caller's error matches ErrNotSent and
// ErrOverloaded.
func (c *ServerConn) ReplyOverloaded(requestID uint64) {
	c.queueReply(requestID, statusOverloaded, nil)
	c.Flush()
}

// Push sends m to the dialer's PoolConfig.OnPush, in order with the replies. If m cannot be sent the
// connection is closed, so a dialer never misses a push unnoticed.
func (c *ServerConn) Push(m Message) {
	c.queueOrClose(frameHeader{kind: framePush}, m)
	c.Flush()
}

// ExceedsFairShare reports whether the connection has more than FairShare unanswered requests.
func (c *ServerConn) ExceedsFairShare() bool { return c.activeCount.Load() > FairShare }

// IsClosed reports whether the connection has ended, after which replies are discarded.
func (c *ServerConn) IsClosed() bool { return c.connection.isClosed.Load() }

// Close ends the connection and discards unsent replies.
func (c *ServerConn) Close() { _ = c.connection.close(ErrClosed) }

func encodeError(err error) Bytes {
	text := err.Error()
	return Bytes(text[:min(len(text), maxErrorMessageSize)])
}

func (c *ServerConn) queueReply(requestID uint64, outcome status, m Message) {
	header := frameHeader{kind: frameReply, code: uint8(outcome), requestID: requestID}
	if err := c.connection.queueFrame(header, m); errors.Is(err, ErrOverloaded) {
		_ = c.connection.close(err)
	} else if err != nil { // m is too large or cannot be encoded.
		header.code = uint8(statusHandlerError)
		c.queueOrClose(header, encodeError(err))
	}
	c.activeCount.Add(-1)
}

func (c *ServerConn) queueOrClose(header frameHeader, m Message) {
	if err := c.connection.queueFrame(header, m); err != nil {
		_ = c.connection.close(err)
	}
}

func (c *ServerConn) isIdle() bool {
	return !c.IsClosed() && !c.isOpening.Load() && c.activeCount.Load() <= 0 && c.connection.queuedSize.Load() == 0
}

func (c *ServerConn) finishOpening() {
	if c.isOpening.Load() && c.isOpening.Swap(false) {
		c.server.openingCount.Add(-1)
	}
}

// getContext returns a context that ends with the connection.
func (c *ServerConn) getContext() context.Context {
	if c.ctx == nil {
		c.ctx, c.cancel = context.WithCancel(context.Background())
	}
	return c.ctx
}

func (c *ServerConn) serveRequests() {
	if c.connection.session == nil { // Under TLS, receive begins with a batch.
		c.finishOpening()
	}
	err := c.connection.receive(c.server.loop, c)
	if errors.Is(err, errProtocol) || errors.Is(err, ErrOverloaded) || IsConfigurationError(err) {
		c.server.logWarning(&c.server.connectionWarning, "closed a connection", "peer_address", c.Peer().Address, "error", err)
	}
	if c.cancel != nil {
		c.cancel()
	}
}

func (c *ServerConn) beginBatch() error {
	if err := c.server.transport.checkCluster(c.connection.peer.ClusterID); err != nil {
		return err
	}
	c.lastUsedEpoch.Store(c.server.acceptCount.Load())
	c.connection.cork()
	return nil
}

func (c *ServerConn) handleFrame(received frame) error {
	switch received.kind {
	case frameRequest:
		c.dispatchRequest(received)
	case framePing:
		c.queueOrClose(frameHeader{kind: framePong}, nil)
	default:
		return newUnexpectedFrameError(received.kind)
	}
	if queuedSize := c.connection.queuedSize.Load(); queuedSize >= backpressureSize {
		c.connection.socket.prepareToBlock()
		c.batchRequestCount = 0
		c.checkRetention()
		return c.connection.waitForQueuedSize(backpressureSize / 2)
	} else if queuedSize >= corkedFlushSize {
		c.connection.flushCorked()
	}
	return nil
}

func (c *ServerConn) dispatchRequest(request frame) {
	c.activeCount.Add(1)
	c.batchRequestCount++
	switch handler := c.server.methods[request.code].Load(); {
	case handler == nil || handler.handle == nil:
		c.queueReply(request.requestID, statusNoHandler, nil)
	case !handler.allowed.allowsPeer(c.Peer()):
		c.queueReply(request.requestID, statusPermissionDenied, nil)
	default:
		handler.handle(c, request.requestID, request.payload)
	}
}

// IsReadTooLate reports to a handler whether a server of an earlier release would refuse its request for the wait to be read.
func (c *ServerConn) IsReadTooLate() bool {
	delay := c.GetReadDelay()
	return delay > maxExcessDelay && !c.Peer().Role.IsDaemon() &&
		(c.batchRequestCount > FairShare || delay > maxRequestDelay && c.Peer().Role == RoleClient)
}

// GetReadDelay returns to a handler how long its request has waited to be read.
func (c *ServerConn) GetReadDelay() time.Duration { return c.connection.socket.getDelay() }

func (c *ServerConn) endBatch() {
	if c.batchRequestCount == 0 && c.connection.decoder.partial != nil {
		// A large request on a slow link delays the dialer's pings, so its progress is acknowledged.
		c.queueOrClose(frameHeader{kind: framePong}, nil)
	}
	c.batchRequestCount = 0
	c.finishOpening()
	if partial := c.connection.decoder.partial; partial != nil {
		c.partialSize.Store(int64(cap(partial.data)))
	} else if c.partialSize.Load() != 0 {
		c.partialSize.Store(0)
	}
	if c.connection.uncork() {
		c.Flush()
	} else {
		c.checkRetention()
	}
}
