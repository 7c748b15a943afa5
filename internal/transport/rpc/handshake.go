package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/transport/certificate"
)

const (
	// acceptHandshakeTimeout is how long a listener keeps a connection that has not sent its hello.
	acceptHandshakeTimeout = 10 * time.Second
	// A listener that refuses a connection reads on within these limits, since closing a socket with
	// unread input sends a reset that can discard the refusal.
	refusalLingerTimeout = time.Second
	refusalLingerSize    = 64 << 10
)

var (
	errPeerUsesTLS       = fmt.Errorf("%w: the peer uses TLS and this process has no certificates", ErrTLSMismatch)
	errPeerUsesPlaintext = fmt.Errorf("%w: this process uses TLS and the peer has no certificates", ErrTLSMismatch)
)

// dial opens a connection and completes its handshake.
func (t *Transport) dial(ctx context.Context, address string, kind StreamKind, watch *dialWatch) (*connection, error) {
	dialContext, cancel := context.WithTimeout(ctx, t.failureTimeout)
	conn, err := watch.connect(dialContext, t.network, address)
	isTimeout := dialContext.Err() != nil && ctx.Err() == nil
	cancel()
	if err != nil {
		if isTimeout { // The caller's own context has not expired, so the error must not say so.
			return nil, fmt.Errorf("connect to %s: no response within %s", address, t.failureTimeout)
		}
		return nil, fmt.Errorf("connect to %s: %w", address, err)
	}
	c := new(connection)
	c.socket.initialize(conn)
	if c.socket.isRaw {
		c.socket.raw.delaysAcknowledgements = watch.caller != nil
	}
	stopWatching := context.AfterFunc(ctx, c.socket.close)
	timeout := 2 * t.failureTimeout
	err = t.runDialerHandshake(c, kind, watch, timeout)
	switch {
	case !stopWatching():
		err = ctx.Err()
	case errors.Is(err, os.ErrDeadlineExceeded):
		err = fmt.Errorf("no handshake reply within %s: the peer is stalled or is not a rangefs process", timeout)
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		err = errors.New("the peer closed the connection during the handshake")
	}
	if err != nil {
		c.socket.close()
		return nil, fmt.Errorf("connect to %s: %w", address, err)
	}
	t.monitorTrust(c)
	return c, nil
}

func (t *Transport) runDialerHandshake(c *connection, kind StreamKind, watch *dialWatch, timeout time.Duration) error {
	if err := c.socket.conn.SetDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	if t.tls != nil {
		watch.socket, watch.timeout, watch.start = &c.socket, timeout, time.Now()
		c.session = &tlsSession{records: recordConn{Conn: c.socket.conn, watch: watch, isOutputBuffered: true}}
		if err := c.session.runHandshake(tls.Client, t.tls.getState(t.logger).client); err != nil {
			_ = c.session.records.flushHandshake() // It may have an alert.
			return err
		}
	}
	local := t.Local()
	if _, err := c.getBlockingConn().Write(encodeHello(hello{streamKind: kind, peer: local})); err != nil {
		return err
	}
	// TLS has shown that a daemon is listening, which executes no request unless it accepts the hello.
	isPipelined := t.tls != nil && watch.caller != nil
	if isPipelined {
		watch.caller.sendHeldRequestsOn(c, refusalLingerSize/2)
	}
	reply, err := readHello(c.getBlockingConn())
	if err != nil {
		return classifyTLSError(err)
	}
	switch reply.status {
	case statusOK:
	case statusTLSMismatch:
		return errPeerUsesTLS
	case statusClusterMismatch:
		return newClusterMismatchError(local.ClusterID, reply.peer.ClusterID)
	default:
		return getRefusalError(reply.status, fmt.Sprintf("stream kind %d", kind))
	}
	if err := t.checkCluster(reply.peer.ClusterID); err != nil && !isPipelined { // Otherwise its first input fails.
		return err
	}
	if err := c.setPeer(reply.peer); err != nil {
		return err
	}
	return t.finishHandshake(c, kind, true)
}

// runListenerHandshake answers a dialer. admit decides about a stream kind and an authenticated peer.
func (t *Transport) runListenerHandshake(c *connection, slot *handshakeSlot, admit func(StreamKind, *Peer) status) error {
	if err := c.socket.conn.SetDeadline(time.Now().Add(acceptHandshakeTimeout)); err != nil {
		return err
	}
	if t.tls != nil {
		c.session = &tlsSession{records: recordConn{Conn: c.socket.conn, slot: slot}}
		if err := c.session.runHandshake(tls.Server, t.tls.getState(t.logger).server); err != nil {
			if errors.Is(err, ErrTLSMismatch) { // The dialer is not authenticated, so it learns nothing else.
				_, _ = c.socket.conn.Write(encodeHello(hello{status: statusTLSMismatch}))
			}
			c.lingerAfterRefusal()
			return err
		}
	}
	request, err := readHello(c.getBlockingConn())
	switch {
	case errors.Is(err, ErrTLSMismatch):
		return t.refuseHandshake(c, statusTLSMismatch, err)
	case errors.Is(err, ErrVersionMismatch):
		return t.refuseHandshake(c, statusVersionMismatch, err)
	case err != nil:
		return err
	}
	if err := t.checkCluster(request.peer.ClusterID); err != nil {
		return t.refuseHandshake(c, statusClusterMismatch, err)
	}
	if err := c.setPeer(request.peer); err != nil {
		return err
	}
	if verdict := admit(request.streamKind, &c.peer); verdict != statusOK {
		subject := fmt.Sprintf("stream kind %d, role %s", request.streamKind, c.peer.Role)
		return t.refuseHandshake(c, verdict, getRefusalError(verdict, subject))
	}
	if _, err := c.getBlockingConn().Write(encodeHello(hello{peer: t.Local()})); err != nil {
		return err
	}
	return t.finishHandshake(c, request.streamKind, false)
}

func (t *Transport) refuseHandshake(c *connection, verdict status, cause error) error {
	_, _ = c.getBlockingConn().Write(encodeHello(hello{status: verdict, peer: t.Local()}))
	c.lingerAfterRefusal()
	return cause
}

func (t *Transport) finishHandshake(c *connection, kind StreamKind, isDialer bool) error {
	if c.session != nil {
		c.session.records.isOutputBuffered, c.session.records.watch = true, nil
	}
	// A dialer of calls notices silence by itself. A listener whose push was lost in a partition would back off for
	// as long again, and every later reply on that connection would wait for the retransmission.
	if kind == StreamRaft || kind == streamNone && !isDialer {
		if err := c.socket.setUserTimeout(t.failureTimeout); err != nil {
			return err
		}
	}
	return c.socket.conn.SetDeadline(time.Time{})
}

func (c *connection) lingerAfterRefusal() {
	if c.socket.setReadDeadline(time.Now().Add(refusalLingerTimeout)) == nil {
		_, _ = io.CopyN(io.Discard, c.socket.conn, refusalLingerSize)
	}
}

// getBlockingConn returns the plaintext side of the connection, for blocking use.
func (c *connection) getBlockingConn() net.Conn {
	if c.session != nil {
		return c.session.conn
	}
	return c.socket.conn
}

func (s *tlsSession) runHandshake(wrap func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) error {
	defer func() {
		s.records.slot.release()
		s.records.slot = nil
	}()
	s.conn = wrap(&s.records, config)
	return classifyTLSError(s.conn.Handshake())
}

// setPeer records what the peer stated, overridden by what its certificate proves.
func (c *connection) setPeer(stated Peer) error {
	if c.session != nil {
		identity, err := certificate.ParseIdentity(c.session.conn.ConnectionState().PeerCertificates[0])
		if err != nil {
			return fmt.Errorf("%w: %w", ErrCertificate, err)
		}
		stated.identity, stated.Role = identity, identity.Role
		if !identity.Role.IsDaemon() {
			stated.StoreID, stated.StartSequence, stated.Address = 0, 0, ""
		}
	}
	remoteAddress := c.socket.conn.RemoteAddr().String()
	host, _, _ := net.SplitHostPort(remoteAddress) // Every Network has addresses of this form.
	stated.Host, _, _ = strings.Cut(host, "%")
	stated.Address = cmp.Or(stated.Address, remoteAddress)
	c.peer = stated
	return nil
}

// classifyTLSError maps errors of crypto/tls to those of this package, and returns others unchanged.
func classifyTLSError(err error) error {
	if recordErr, ok := errors.AsType[tls.RecordHeaderError](err); ok {
		if checkMagic(recordErr.RecordHeader[:]) == nil {
			return errPeerUsesPlaintext
		}
		return fmt.Errorf("%w: %w", ErrNotRangefs, err)
	}
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return fmt.Errorf("%w: %w", ErrCertificate, err)
	}
	if operationErr, ok := errors.AsType[*net.OpError](err); ok && operationErr.Op == "remote error" { // A TLS alert.
		return fmt.Errorf("%w by the peer: %w", ErrCertificate, err)
	}
	return err
}

// getRefusalError returns the error for a status that means that subject was not executed.
func getRefusalError(verdict status, subject string) error {
	switch verdict {
	case statusNoHandler:
		return fmt.Errorf("%w (%s)", ErrNoHandler, subject)
	case statusOverloaded:
		return fmt.Errorf("peer is %w (%s)", ErrOverloaded, subject)
	case statusPermissionDenied:
		return fmt.Errorf("%w (%s)", ErrPermissionDenied, subject)
	}
	return fmt.Errorf("%w: unexpected status %d (%s)", errProtocol, verdict, subject)
}
