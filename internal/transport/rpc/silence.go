package rpc

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// A missing reply is no evidence of a failure while this process has not read what the peer has sent, or while the peer has announced
// a backlog. Probes, repeated requests and new connections would add to the load that causes either. See journal/overload-order.md.

// maxBacklogNotice bounds the duration of one AnnounceBacklog, and so the delay that it adds to the detection of a failure.
const maxBacklogNotice = 6 * time.Second

// AnnounceBacklog tells the dialer that its requests wait in a queue, and that no reply need arrive for duration. The notice is a
// pong whose request id is that duration in milliseconds, which clients of earlier releases ignore.
func (c *ServerConn) AnnounceBacklog(duration time.Duration) {
	c.queueOrClose(frameHeader{kind: framePong, requestID: uint64(duration.Milliseconds())}, nil)
	c.Flush()
}

type backlogNotice struct {
	duration time.Duration
	deadline time.Time
}

// handlePong also limits the requests to a server whose notice has the longest duration, so that the rest of the backlog waits here.
func (c *clientConn) handlePong(pong frame) {
	if pong.requestID == 0 {
		return
	}
	duration := time.Duration(min(pong.requestID, uint64(maxBacklogNotice.Milliseconds()))) * time.Millisecond
	if c.backlog.Store(&backlogNotice{duration, time.Now().Add(duration)}); duration == maxBacklogNotice {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.window.recordLongBacklog(len(c.calls)-c.heldCount, duration)
	}
}

// wouldExpireInBacklog reports whether a held request has too little of its timeout remaining to be sent. The oldest calls go first,
// so a backlog that exceeds their timeout would otherwise give the server nothing but requests to refuse.
func (c *clientConn) wouldExpireInBacklog(remaining, timeout time.Duration) bool {
	return c.getAnnouncedBacklog() > 0 && remaining < min(c.backlog.Load().duration, timeout/2)
}

// cancellationMemory is the time after a cancellation during a backlog for which the requests of a connection state no timeout.
const cancellationMemory = 5 * time.Second

// recordAbandonedCall is called with the error of a context that has ended before its call.
func (c *clientConn) recordAbandonedCall(cause error) {
	if errors.Is(cause, context.Canceled) && c.getAnnouncedBacklog() > 0 {
		c.cancelledAt.Store(new(time.Now()))
	}
}

// getStatedTiming omits the timeout while callers leave before it. The server then queues a request only briefly, and would
// otherwise execute nothing but cancelled calls once its backlog exceeds their wait.
func (c *clientConn) getStatedTiming(timing Timing) Timing {
	if last := c.cancelledAt.Load(); last != nil && time.Since(*last) < cancellationMemory {
		timing.Timeout = 0
	}
	return timing
}

// GetAnnouncedBacklog returns the remaining duration of the last AnnounceBacklog from address, or zero.
func (p *Pool) GetAnnouncedBacklog(address string) time.Duration {
	p.mutex.Lock()
	conn := p.connections[address]
	p.mutex.Unlock()
	if conn == nil {
		return 0
	}
	return conn.getAnnouncedBacklog()
}

func (c *clientConn) getAnnouncedBacklog() time.Duration {
	if notice := c.backlog.Load(); notice != nil {
		return max(time.Until(notice.deadline), 0)
	}
	return 0
}

// hasUnreadInput reports whether input has arrived that the reader has not finished with.
func (c *clientConn) hasUnreadInput() bool {
	established := c.connection.Load()
	return established != nil && (established.socket.hasUnreadInput() || c.isReading.Load())
}

func (s *socket) hasUnreadInput() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if !s.isRaw || s.isClosed {
		return false
	}
	size, err := unix.IoctlGetInt(s.raw.descriptor, unix.SIOCINQ)
	return err == nil && size > 0
}

// waitForReader reports whether c is complete, once the input that has already arrived has been read. It leaves the signal in c.done.
func (c *call) waitForReader(ctx context.Context) (isComplete bool) {
	if len(c.done) > 0 || !c.conn.hasUnreadInput() {
		return len(c.done) > 0
	}
	batchDone := c.conn.getBatchDone()
	if c.conn.hasUnreadInput() { // Otherwise that batch has ended before getBatchDone.
		select {
		case <-c.done:
			c.done <- struct{}{}
		case <-batchDone:
		case <-ctx.Done():
		}
	}
	return len(c.done) > 0
}

// getBatchDone returns a channel that the next endBatch closes.
func (c *clientConn) getBatchDone() <-chan struct{} {
	for {
		if existing := c.batchDone.Load(); existing != nil {
			return *existing
		}
		c.batchDone.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

func (c *clientConn) signalBatchDone() {
	if c.isReading.Store(false); c.batchDone.Load() != nil {
		close(*c.batchDone.Swap(nil))
	}
}
