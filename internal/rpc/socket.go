package rpc

import (
	"net"
	"sync"
	"time"
)

// idleReadSize is the buffer that a connection without a rawSocket holds while it waits for input.
const idleReadSize = 512

// socket moves the bytes of one connection. Input is delivered to a callback in borrowed chunks and
// output is attempted without blocking, which is also the interface that an event loop would offer.
type socket struct {
	conn   net.Conn
	raw    *rawSocket        // nil unless conn is a Linux TCP socket
	writer NonBlockingWriter // nil if conn has only a blocking Write
	// hasReservedDescriptor means that the process was near its descriptor limit when it opened conn.
	hasReservedDescriptor bool

	mutex          sync.Mutex
	isClosed       bool
	isReceivingRaw bool
}

func newSocket(conn net.Conn) *socket {
	s := &socket{conn: conn, raw: newRawSocket(conn)}
	if s.raw != nil {
		s.writer, s.hasReservedDescriptor = s.raw, s.raw.isNearDescriptorLimit()
	} else {
		s.writer, _ = conn.(NonBlockingWriter)
	}
	return s
}

// receive passes each chunk of input to consume until either fails, and then closes the socket.
func (s *socket) receive(consume func(chunk []byte) error) error {
	defer s.conn.Close()
	if s.raw == nil {
		return s.receiveBlocking(consume)
	}
	s.mutex.Lock()
	s.isReceivingRaw = true
	s.mutex.Unlock()
	return s.raw.receive(consume)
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
	return s.writer.TryWrite(data)
}

// write blocks until data is written or timeout expires.
func (s *socket) write(data []byte, timeout time.Duration) error {
	if err := s.conn.SetWriteDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	_, err := s.conn.Write(data)
	return err
}

func (s *socket) setUserTimeout(timeout time.Duration) error {
	if s.raw != nil {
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
	return s.conn.SetReadDeadline(deadline)
}

// close ends the connection. It may be called from the callback of receive.
func (s *socket) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	if s.isReceivingRaw {
		// net.Conn.Close would wait for the callback, so receive is interrupted and closes the socket.
		_ = s.conn.SetReadDeadline(time.Unix(1, 0))
	} else {
		_ = s.conn.Close()
	}
}
