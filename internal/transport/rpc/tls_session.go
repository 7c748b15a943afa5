package rpc

import (
	"crypto/tls"
	"net"
	"sync"
)

// tlsSession uses crypto/tls as a transformation between buffers, so that encrypted connections share
// the non-blocking read and write paths of plaintext ones.
type tlsSession struct {
	conn    *tls.Conn
	records recordConn
}

// recordConn is the net.Conn below a tls.Conn. Each direction passes through to the socket until it is
// switched to buffers, after the handshake.
type recordConn struct {
	net.Conn
	// slot is set during the TLS handshake of an accepted connection.
	slot *handshakeSlot
	// watch is set during the handshake of a dialer. A read then first writes the buffered output, so that the last flight of
	// TLS, the hello and the first requests share a packet.
	watch *dialWatch

	isInputBuffered bool
	input           []byte

	isOutputBuffered bool
	// The reader also writes (alerts and key updates), so output needs a mutex.
	outputMutex sync.Mutex
	output      *buffer
}

// noInputError is a temporary net.Error, after which tls.Conn keeps a partial record and stays usable.
type noInputError struct{}

func (noInputError) Error() string   { return "no buffered input" }
func (noInputError) Timeout() bool   { return true }
func (noInputError) Temporary() bool { return true }

func (c *recordConn) Read(destination []byte) (int, error) {
	if !c.isInputBuffered {
		if c.watch != nil {
			return c.readWatched(destination)
		}
		return c.readAdmitted(destination)
	}
	if len(c.input) == 0 {
		return 0, noInputError{}
	}
	size := copy(destination, c.input)
	c.input = c.input[size:]
	return size, nil
}

func (c *recordConn) Write(records []byte) (int, error) {
	if !c.isOutputBuffered {
		return c.writeAdmitted(records)
	}
	c.outputMutex.Lock()
	defer c.outputMutex.Unlock()
	if c.output == nil {
		c.output = acquireBuffer()
	}
	if len(c.output.data) > 2*maxQueuedSize { // Only a flood of key update requests gets this far.
		return 0, ErrOverloaded
	}
	c.output.data = append(c.output.data, records...)
	return len(records), nil
}

func (c *recordConn) flushHandshake() (err error) {
	if output := c.takeOutput(); output != nil {
		_, err = c.Conn.Write(output.data)
		output.release()
	}
	return err
}

func (c *recordConn) takeOutput() (output *buffer) {
	c.outputMutex.Lock()
	defer c.outputMutex.Unlock()
	output, c.output = c.output, nil
	return output
}

// encrypt returns the records for plaintext, which is not empty. One goroutine calls it at a time.
func (s *tlsSession) encrypt(plaintext []byte) (*buffer, error) {
	if _, err := s.conn.Write(plaintext); err != nil {
		return nil, err
	}
	return s.records.takeOutput(), nil
}

// decrypt passes to consume the plaintext of every record that ciphertext completes.
func (s *tlsSession) decrypt(ciphertext []byte, consume func(plaintext []byte) error) error {
	plaintext := acquireReadBuffer()
	defer plaintext.release()
	s.records.isInputBuffered = true
	s.records.input = ciphertext
	for {
		size, err := s.conn.Read(plaintext[:])
		if size > 0 {
			if err := consume(plaintext[:size]); err != nil {
				return err
			}
		}
		if err == (noInputError{}) { //nolint:errorlint // crypto/tls returns the error of recordConn unwrapped.
			s.records.input = nil
			return nil
		}
		if err != nil {
			return err
		}
	}
}
