package rpc

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// dialWatch times a dial with TLS. Only the listener's silence counts, from the start of each read, so neither a
// queue at the listener nor a lack of CPU in this process ends the handshake. See journal/handshake-storms.md.
type dialWatch struct {
	// caller is nil for a stream.
	caller *clientConn
	// isConnecting is set during Network.Dial.
	isConnecting atomic.Bool
	connecting   connectingSocket

	// These are set before the first read.
	socket  *socket
	timeout time.Duration
	start   time.Time

	// dueAt is when the listener's next byte is expected. It is nil between reads.
	dueAt       atomic.Pointer[time.Time]
	noticeCount atomic.Int32
	hasRecord   bool
}

func (w *dialWatch) connect(ctx context.Context, network Network, address string) (net.Conn, error) {
	w.isConnecting.Store(true)
	defer w.isConnecting.Store(false)
	if _, isTCP := network.(TCP); isTCP {
		return dialTCP(ctx, address, &w.connecting)
	}
	return network.Dial(ctx, address)
}

// finish is called by the caller, once it has recorded the result of the dial.
func (w *dialWatch) finish() {
	w.caller.handshake.Store(nil)
	if pool := w.caller.pool; w.noticeCount.Load() > 0 {
		pool.lastQueuedAt.Store(new(time.Now()))
		pool.queuedCount.Add(-1)
		if pool.transport.Local().Role == RoleClient { // A new connection would wait in the listener's queue again.
			w.caller.lastSlowResponse.Store(new(time.Now()))
		}
	}
}

// getState may be called from any goroutine.
func (w *dialWatch) getState() ConnectionState {
	if w.isConnecting.Load() && !w.connecting.isConnected() {
		return StateDisconnected
	}
	if dueAt := w.dueAt.Load(); dueAt != nil && time.Since(*dueAt) >= noticeTolerance && !w.socket.hasEvent(unix.POLLIN) {
		return StateDisconnected
	}
	if w.noticeCount.Load() > 0 {
		return StateQueued
	}
	return StateHandshaking
}

// removeNotices returns input without the notices that precede the listener's first TLS record.
func (w *dialWatch) removeNotices(input []byte) ([]byte, error) {
	for ; !w.hasRecord && len(input) > 0 && input[0] == queueNotice; input = input[1:] {
		switch count := w.noticeCount.Add(1); {
		case count == 1 && w.caller != nil:
			w.caller.pool.queuedCount.Add(1)
		case count > maxNoticeCount:
			return nil, fmt.Errorf("peer is %w: the TLS handshake is still queued after %d notices", ErrOverloaded, maxNoticeCount)
		}
	}
	w.hasRecord = w.hasRecord || len(input) > 0
	return input, nil
}

func (c *recordConn) readWatched(destination []byte) (int, error) {
	w := c.watch
	defer w.dueAt.Store(nil)
	for dueAt := time.Now(); ; dueAt = time.Now().Add(getNoticeInterval(time.Since(w.start))) {
		if err := c.SetDeadline(dueAt.Add(w.timeout)); err != nil {
			return 0, err
		}
		w.dueAt.Store(new(dueAt))
		if err := c.flushHandshake(); err != nil {
			return 0, err
		}
		size, err := c.Conn.Read(destination)
		if err != nil {
			return size, err
		}
		if input, err := w.removeNotices(destination[:size]); err != nil || len(input) > 0 {
			return copy(destination, input), err
		}
	}
}
