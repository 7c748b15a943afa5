package rpc

import (
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// idleReadSize is the buffer that a connection without a rawSocket holds while it waits for input.
const idleReadSize = 512

// socket moves the bytes of one connection. Input is delivered to a callback in borrowed chunks and
// output is attempted without blocking.
type socket struct {
	conn   net.Conn
	raw    rawSocket         // used if isRaw
	writer NonBlockingWriter // nil if conn has only a blocking Write
	// isRaw means that conn is a Linux TCP socket.
	isRaw bool
	// hasReservedDescriptor means that the process was near its descriptor limit when it opened conn.
	hasReservedDescriptor bool

	// mutex is held for reading while a system call uses the descriptor of raw.
	mutex           sync.RWMutex
	isClosed        bool
	isReceivingRaw  bool
	isWritingToConn bool
	// isPolled is true once an event loop has the socket. conn is then closed.
	isPolled      bool
	polled        polledSocket
	readDeadline  time.Time
	deadlineTimer *time.Timer
}

// chunkConsumer takes the input of a socket. chunk is valid only during the call.
type chunkConsumer interface{ consumeChunk(chunk []byte) error }

func (s *socket) initialize(conn net.Conn) {
	if s.conn, s.isRaw = conn, s.raw.initialize(conn); s.isRaw {
		s.writer, s.hasReservedDescriptor = &s.raw, s.raw.isNearDescriptorLimit()
	} else {
		s.writer, _ = conn.(NonBlockingWriter)
	}
}

// receive passes each chunk of input to consumer until either fails, and then closes the socket. A TCP socket
// is read by loop, unless that is nil.
func (s *socket) receive(loop *eventLoop, isStream bool, consumer chunkConsumer) error {
	if !s.isRaw {
		defer s.conn.Close()
		return s.receiveBlocking(consumer.consumeChunk)
	}
	if loop != nil {
		if wasPolled, err := s.receivePolled(loop, isStream, consumer); wasPolled {
			return err
		}
	}
	s.mutex.Lock()
	s.isReceivingRaw = true
	s.mutex.Unlock()
	err := s.raw.receive(consumer.consumeChunk)
	s.close()
	_ = s.conn.Close()
	return err
}

func (s *socket) receiveBlocking(consume func(chunk []byte) error) error {
	idleBuffer := make([]byte, idleReadSize)
	for size := 0; ; {
		var err error
		if size < idleReadSize {
			size, err = s.readChunk(idleBuffer, consume)
		} else {
			large := acquireReadBuffer()
			size, err = s.readChunk(large[:], consume)
			large.release()
		}
		if err != nil {
			return err
		}
	}
}

func (s *socket) readChunk(destination []byte, consume func(chunk []byte) error) (int, error) {
	size, err := s.conn.Read(destination)
	if size > 0 {
		if err := consume(destination[:size]); err != nil {
			return 0, err
		}
	}
	return size, err
}

// tryWrite writes a prefix of data, possibly empty, without blocking. One goroutine calls it at a time.
func (s *socket) tryWrite(data []byte) (int, error) {
	if s.writer == nil {
		return 0, nil
	}
	if s.isRaw {
		s.mutex.RLock()
		defer s.mutex.RUnlock()
		if s.isClosed {
			return 0, ErrClosed
		}
	}
	return s.writer.TryWrite(data)
}

// write blocks until data is written or timeout expires.
func (s *socket) write(data []byte, timeout time.Duration) error {
	writtenSize, err := s.tryWrite(data)
	if data = data[writtenSize:]; err != nil || len(data) == 0 {
		return err
	}
	if isPolled := s.setWritingToConn(true); isPolled {
		return s.writePolled(data, timeout)
	}
	defer s.setWritingToConn(false)
	if err := s.conn.SetWriteDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	_, err = s.conn.Write(data)
	return err
}

func (s *socket) setWritingToConn(isWriting bool) (isPolled bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isWritingToConn = isWriting
	return s.isPolled
}

// hasPeerClosed reports whether either end is known to have closed the connection.
func (s *socket) hasPeerClosed() bool { return s.hasEvent(unix.POLLRDHUP) }

// hasEvent reports whether the socket is closed or poll(2) shows one of events. It does not block.
func (s *socket) hasEvent(events int16) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isClosed || !s.isRaw {
		return s.isClosed
	}
	readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(s.raw.descriptor), Events: events}}, 0)
	return readyCount > 0
}

func (s *socket) setUserTimeout(timeout time.Duration) error {
	if s.isRaw {
		return s.raw.setUserTimeout(timeout)
	}
	if setter, ok := s.conn.(UserTimeoutSetter); ok {
		return setter.SetUserTimeout(timeout)
	}
	return nil
}

func (s *socket) setReadDeadline(deadline time.Time) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return ErrClosed
	}
	if s.readDeadline = deadline; s.isPolled {
		s.setPolledDeadlineLocked(deadline)
		return nil
	}
	return s.conn.SetReadDeadline(deadline)
}

// close ends the connection. It may be called from the callback of receive.
func (s *socket) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeLocked()
}

func (s *socket) closeLocked() {
	switch {
	case s.isClosed:
	case s.isPolled:
		// This raises an event, and interrupts a blocked write. receivePolled closes the descriptor.
		_ = unix.Shutdown(s.polled.descriptor, unix.SHUT_RDWR)
	case s.isReceivingRaw:
		// net.Conn.Close would wait for the callback, so receive is interrupted and closes the socket.
		_ = s.conn.SetReadDeadline(time.Unix(1, 0))
	default:
		_ = s.conn.Close()
	}
	s.isClosed = true
}
