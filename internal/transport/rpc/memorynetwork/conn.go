package memorynetwork

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// windowSize bounds the bytes of one direction that have been written and not read.
	windowSize = 1 << 20
	// The retransmission timeouts of Linux.
	minRetransmissionTimeout = 200 * time.Millisecond
	maxRetransmissionTimeout = 120 * time.Second

	errReset = syscall.ECONNRESET
)

// segment is one write, or the end of a direction.
type segment struct {
	data []byte
	// err is io.EOF for a FIN and errReset for an RST.
	err         error
	arrivalTime time.Time
}

// conn is one end of a connection.
type conn struct {
	host    *Host
	address address
	peer    *conn
	// changed wakes the reader and the writer.
	changed sync.Cond

	// err is the result of every operation once this end is closed or aborted.
	err error
	// unsent is output that a cut link or a paused host holds back.
	unsent []segment
	// lossTime is when the first retransmitted segment was lost, or zero. retransmissionTime is when it
	// was or will be sent successfully, or zero while the link is cut.
	lossTime, retransmissionTime time.Time
	// windowUsage is the size of the output that the peer has not read.
	windowUsage int
	// input is in order of arrival, and includes segments that are still in transit.
	input []segment
	// resetTime is when an RST arrives, or zero.
	resetTime time.Time

	readDeadline, writeDeadline time.Time
	userTimeout                 time.Duration
}

func (n *Network) newConn(host *Host, localAddress address) *conn {
	c := &conn{host: host, address: localAddress}
	c.changed.L = &n.mutex
	n.conns[c] = struct{}{}
	return c
}

func (c *conn) LocalAddr() net.Addr  { return c.address }
func (c *conn) RemoteAddr() net.Addr { return c.peer.address }

func (c *conn) Read(destination []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for {
		if err := c.checkUsable(c.readDeadline); err != nil {
			return 0, err
		}
		var arrivalTime time.Time
		if len(c.input) > 0 && !c.host.isPaused {
			if arrivalTime = c.input[0].arrivalTime; hasPassed(arrivalTime) {
				return c.consumeInput(destination)
			}
		}
		waitUntil(&c.changed, arrivalTime, c.readDeadline, c.getUserDeadline())
	}
}

func (c *conn) consumeInput(destination []byte) (size int, err error) {
	if err := c.input[0].err; err != nil {
		return 0, err
	}
	for size < len(destination) && len(c.input) > 0 && c.input[0].err == nil && hasPassed(c.input[0].arrivalTime) {
		first := &c.input[0]
		count := copy(destination[size:], first.data)
		size += count
		if first.data = first.data[count:]; len(first.data) == 0 {
			*first = segment{}
			c.input = c.input[1:]
		}
	}
	if c.peer.windowUsage >= windowSize {
		c.peer.changed.Broadcast()
	}
	c.peer.windowUsage -= size
	return size, nil
}

// TryWrite implements rpc.NonBlockingWriter. It ignores the write deadline.
func (c *conn) TryWrite(data []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	return c.writeAvailable(data, time.Time{})
}

func (c *conn) Write(data []byte) (writtenSize int, err error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for {
		size, err := c.writeAvailable(data[writtenSize:], c.writeDeadline)
		if writtenSize += size; err != nil || writtenSize == len(data) {
			return writtenSize, err
		}
		waitUntil(&c.changed, c.writeDeadline, c.resetTime, c.getUserDeadline())
	}
}

func (c *conn) writeAvailable(data []byte, deadline time.Time) (int, error) {
	if err := c.checkUsable(deadline); err != nil {
		return 0, err
	}
	if hasPassed(c.resetTime) {
		return 0, errReset
	}
	size := min(len(data), windowSize-c.windowUsage)
	if size > 0 {
		c.windowUsage += size
		c.send(segment{data: bytes.Clone(data[:size])})
	}
	return size, nil
}

func (c *conn) checkUsable(deadline time.Time) error {
	if c.err == nil && hasPassed(c.getUserDeadline()) {
		c.abort(syscall.ETIMEDOUT)
	}
	if c.err == nil && hasPassed(deadline) {
		return os.ErrDeadlineExceeded
	}
	return c.err
}

// getUserDeadline returns when the user timeout ends the connection, or zero.
func (c *conn) getUserDeadline() time.Time {
	if c.userTimeout == 0 || c.lossTime.IsZero() {
		return time.Time{}
	}
	deadline := c.lossTime.Add(c.userTimeout)
	if !c.retransmissionTime.IsZero() && c.retransmissionTime.Before(deadline) {
		return time.Time{}
	}
	return deadline
}

func (c *conn) send(output segment) {
	c.unsent = append(c.unsent, output)
	c.transmit()
}

// transmit moves the unsent segments to the peer if the link and the host allow it.
func (c *conn) transmit() {
	n, from, to := c.host.network, c.host.name, c.peer.host.name
	if len(c.unsent) == 0 || c.host.isPaused {
		return
	}
	if hasPassed(c.getUserDeadline()) {
		c.abort(syscall.ETIMEDOUT)
		return
	}
	now := time.Now()
	if hasPassed(c.retransmissionTime) {
		c.lossTime, c.retransmissionTime = time.Time{}, time.Time{}
	}
	if !n.isReachable(from, to) {
		if c.lossTime.IsZero() {
			c.lossTime = now
		}
		c.retransmissionTime = time.Time{}
		c.changed.Broadcast() // The user deadline has changed.
		return
	}
	if !c.lossTime.IsZero() && c.retransmissionTime.IsZero() {
		c.retransmissionTime = getRetransmissionTime(c.lossTime, now)
	}
	if !c.getUserDeadline().IsZero() { // The connection ends before the retransmission.
		return
	}
	outputs := c.unsent
	c.unsent = nil
	for _, output := range outputs {
		output.arrivalTime = n.getArrivalTime(from, to, getLaterTime(now, c.retransmissionTime))
		c.peer.receive(output)
	}
	if c.err != nil {
		delete(n.conns, c)
	}
}

// getRetransmissionTime returns the first retransmission, not before now, of a segment lost at lossTime.
func getRetransmissionTime(lossTime, now time.Time) time.Time {
	for timeout := minRetransmissionTimeout; ; timeout = min(2*timeout, maxRetransmissionTimeout) {
		if lossTime = lossTime.Add(timeout); !lossTime.Before(now) {
			return lossTime
		}
	}
}

func (c *conn) receive(received segment) {
	if c.err != nil {
		// The kernel answers data for an unknown connection with an RST.
		if n := c.host.network; received.err == nil && c.peer.resetTime.IsZero() && n.isReachable(c.host.name, c.peer.host.name) {
			c.peer.receive(segment{err: errReset, arrivalTime: n.getArrivalTime(c.host.name, c.peer.host.name, received.arrivalTime)})
		}
		return
	}
	if len(c.input) > 0 {
		received.arrivalTime = getLaterTime(received.arrivalTime, c.input[len(c.input)-1].arrivalTime)
	}
	if received.err == errReset && c.resetTime.IsZero() { //nolint:errorlint // It is never wrapped.
		c.resetTime = received.arrivalTime
	}
	c.input = append(c.input, received)
	c.changed.Broadcast()
}

// abort ends this end without telling the peer.
func (c *conn) abort(cause error) {
	if c.err == nil {
		c.err = cause
	}
	c.input, c.unsent = nil, nil
	delete(c.host.network.conns, c)
	c.changed.Broadcast()
}

func (c *conn) crash(isSilent bool) {
	if isSilent {
		c.abort(syscall.ENETDOWN)
	} else if c.err == nil {
		c.unsent = nil
		c.shutDown(syscall.ENETDOWN, errReset)
	}
}

// shutDown ends this end with localErr, and the peer's input with remoteErr after the unsent output.
func (c *conn) shutDown(localErr, remoteErr error) {
	c.err, c.input = localErr, nil
	c.changed.Broadcast()
	c.send(segment{err: remoteErr})
}

// Close sends a FIN, or, as Linux does, an RST if there is unread input.
func (c *conn) Close() error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	switch {
	case c.err != nil:
	case len(c.input) > 0 && c.input[0].err == nil:
		c.shutDown(net.ErrClosed, errReset)
	default:
		c.shutDown(net.ErrClosed, io.EOF)
	}
	return nil
}

// SetUserTimeout implements rpc.UserTimeoutSetter.
func (c *conn) SetUserTimeout(timeout time.Duration) error {
	return c.setOption(func() { c.userTimeout = timeout })
}

func (c *conn) SetDeadline(deadline time.Time) error {
	return c.setOption(func() { c.readDeadline, c.writeDeadline = deadline, deadline })
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	return c.setOption(func() { c.readDeadline = deadline })
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	return c.setOption(func() { c.writeDeadline = deadline })
}

func (c *conn) setOption(update func()) error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	update()
	c.changed.Broadcast()
	return nil
}
