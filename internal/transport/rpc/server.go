package rpc

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

const (
	minAcceptBackoff = 5 * time.Millisecond
	maxAcceptBackoff = 500 * time.Millisecond
	// warningInterval limits each kind of warning that a peer can cause.
	warningInterval = 5 * time.Second
)

// Server accepts connections and dispatches their requests. Handlers may be registered, replaced or
// removed (with nil) at any time.
type Server struct {
	transport *Transport
	listener  net.Listener
	// loop is nil unless the listener is a TCP socket.
	loop *eventLoop

	methods [256]atomic.Pointer[methodHandler]
	// acceptCount is the epoch of idleConnection.
	acceptCount atomic.Uint64
	// openingCount is the number of connections with isOpening.
	openingCount atomic.Int64
	retention    retention

	acceptWarning, evictionWarning, handshakeWarning, queueWarning, connectionWarning rate.Sometimes

	closed     chan struct{}
	goroutines sync.WaitGroup

	mutex       sync.Mutex
	streams     map[StreamKind]streamHandler
	connections map[*ServerConn]struct{}
	isStarted   bool
	isClosed    bool
}

type methodHandler struct {
	allowed roleSet
	handle  func(conn *ServerConn, requestID uint64, payload []byte)
}

type streamHandler struct {
	allowed roleSet
	handle  func(*Stream)
}

// Listen binds address. Without TLS it refuses an address other than loopback, unless insecure is set.
func (t *Transport) Listen(address string, insecure bool) (*Server, error) {
	listener, err := t.bindListener(address, insecure)
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("listen on %s: %w: stop the process that has this port, or choose another port", address, syscall.EADDRINUSE)
	}
	if err != nil {
		return nil, fmt.Errorf("listen on %s: %w", address, err)
	}
	s := &Server{
		transport:   t,
		listener:    listener,
		closed:      make(chan struct{}),
		streams:     map[StreamKind]streamHandler{},
		connections: map[*ServerConn]struct{}{},
	}
	for _, warning := range []*rate.Sometimes{&s.acceptWarning, &s.evictionWarning, &s.handshakeWarning, &s.queueWarning, &s.connectionWarning} {
		warning.Interval = warningInterval
	}
	s.SetRetentionLimit(MaxRetainedSize)
	if _, isTCP := listener.(*net.TCPListener); isTCP {
		if s.loop, err = startEventLoop(t.batching); err != nil {
			return nil, errors.Join(err, listener.Close())
		}
		t.loop.Store(s.loop)
	}
	return s, nil
}

func (t *Transport) bindListener(address string, insecure bool) (net.Listener, error) {
	if t.tls != nil {
		expected := RoleServer
		if t.Local().Role == RoleManager {
			expected = RoleManager
		}
		if role := t.tls.Role(); role != expected && role != RoleManager {
			return nil, fmt.Errorf("the certificate has role %s, expected %s", role, expected)
		}
	}
	if t.tls != nil || insecure {
		return t.network.Listen(address)
	}
	host, _, err := net.SplitHostPort(address)
	if ip, parseErr := netip.ParseAddr(host); err == nil && (host == "" || parseErr == nil && !ip.IsLoopback()) {
		return nil, ErrInsecureListen
	}
	listener, err := t.network.Listen(address)
	if err != nil {
		return nil, err
	}
	// The address of a host name is known only now.
	if bound, ok := listener.Addr().(*net.TCPAddr); ok && !bound.IP.IsLoopback() {
		_ = listener.Close()
		return nil, ErrInsecureListen
	}
	return listener, nil
}

// Address returns the bound address.
func (s *Server) Address() string { return s.listener.Addr().String() }

// ConnectionCount returns the number of open connections, streams included.
func (s *Server) ConnectionCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.connections)
}

// Handle sets the handler of method. It runs on the connection's goroutine and must not block;
// payload is valid only during the call. Each request needs exactly one reply, from any goroutine.
func (s *Server) Handle(method Method, allowed []Role, handler func(conn *ServerConn, requestID uint64, payload []byte)) {
	s.methods[method].Store(&methodHandler{allowed: newRoleSet(allowed), handle: handler})
}

// HandleStream sets the handler of kind. It runs on the stream's own goroutine, and the stream is
// closed when it returns. It must return once the stream fails.
func (s *Server) HandleStream(kind StreamKind, allowed []Role, handler func(*Stream)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.streams[kind] = streamHandler{allowed: newRoleSet(allowed), handle: handler}
}

// Start begins to accept connections. Later calls have no effect.
func (s *Server) Start() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStarted && !s.isClosed {
		s.isStarted = true
		s.goroutines.Go(s.acceptConnections)
	}
}

// Close closes the listener and every connection, and waits for all handlers to return.
func (s *Server) Close() error {
	s.mutex.Lock()
	wasClosed := s.isClosed
	s.isClosed = true
	s.mutex.Unlock()
	var err error
	if !wasClosed {
		close(s.closed)
		if err = s.listener.Close(); errors.Is(err, net.ErrClosed) {
			err = nil
		}
		s.CloseConnections()
		if s.loop != nil {
			s.transport.loop.CompareAndSwap(s.loop, nil)
			s.loop.stop()
		}
	}
	s.goroutines.Wait()
	return err
}

// CloseConnections closes every current connection, so that each peer repeats the handshake. It does
// not wait for handlers.
func (s *Server) CloseConnections() {
	for _, conn := range s.listConnections() {
		conn.Close()
	}
}

// ListMarkedPeers returns the dialer of each connection for which MarkPeer was called.
func (s *Server) ListMarkedPeers() (peers []*Peer) {
	for _, conn := range s.listConnections() {
		if conn.isMarked.Load() {
			peers = append(peers, conn.Peer())
		}
	}
	return peers
}

func (s *Server) listConnections() []*ServerConn {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	conns := make([]*ServerConn, 0, len(s.connections))
	for conn := range s.connections {
		conns = append(conns, conn)
	}
	return conns
}

func (s *Server) acceptConnections() {
	backoff := minAcceptBackoff
	for {
		conn, err := s.listener.Accept()
		if err == nil {
			backoff = minAcceptBackoff
			s.addConnection(conn)
			continue
		}
		if errors.Is(err, net.ErrClosed) {
			return
		}
		s.logWarning(&s.acceptWarning, "accept failed; retrying", "error", err)
		if isOutOfDescriptors(err) && s.evictIdleConnections() > 0 {
			backoff = minAcceptBackoff
		}
		select {
		case <-s.closed:
			return
		case <-time.After(backoff):
			backoff = min(2*backoff, maxAcceptBackoff)
		}
	}
}

func (s *Server) addConnection(accepted net.Conn) {
	conn := &ServerConn{server: s}
	c := &conn.connection
	c.socket.initialize(accepted)
	if isFull := s.ConnectionCount() >= s.transport.maxConnections; isFull || c.socket.hasReservedDescriptor {
		if !s.waitForRoom() && isFull {
			s.logWarning(&s.acceptWarning, "refused a connection: all are in use", "limit", s.transport.maxConnections)
			c.socket.close()
			return
		}
	}
	conn.flushTask, c.socket.polled.task = Task{conn: conn, Phase: phaseReplyWrite}, Task{conn: conn}
	conn.lastUsedEpoch.Store(s.acceptCount.Add(1))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		c.socket.close()
		return
	}
	s.connections[conn] = struct{}{}
	conn.isOpening.Store(true)
	s.openingCount.Add(1)
	// The handshake has a goroutine of its own, so that the deep stack of TLS is freed after it.
	s.goroutines.Go(func() { s.runHandshake(conn) })
}

// waitForRoom reports whether a connection was closed. While none is idle it waits for those that are opening, and
// later dialers wait in the kernel's backlog.
func (s *Server) waitForRoom() bool {
	for initialCount := s.ConnectionCount(); ; {
		hasOpening := s.openingCount.Load() > 0
		if s.ConnectionCount() < initialCount || s.evictIdleConnections() > 0 {
			return true
		}
		if !hasOpening {
			return false
		}
		select {
		case <-s.closed:
			return false
		case <-time.After(minAcceptBackoff):
		}
	}
}

func (s *Server) removeConnection(conn *ServerConn) {
	conn.Close()
	defer conn.finishOpening()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, conn)
}

func (s *Server) evictIdleConnections() int {
	var candidates []idleConnection
	for _, conn := range s.listConnections() {
		if conn.isIdle() {
			candidates = append(candidates, idleConnection{&conn.connection, conn.lastUsedEpoch.Load()})
		}
	}
	closedCount := evictConnections(candidates)
	s.logWarning(&s.evictionWarning, "near the connection or descriptor limit; closing idle connections (raise ulimit -n)", "closed_count", closedCount)
	return closedCount
}

func (s *Server) runHandshake(conn *ServerConn) {
	var stream streamHandler
	slot := &handshakeSlot{admission: &s.transport.admission, socket: &conn.connection.socket}
	err := s.transport.runListenerHandshake(&conn.connection, slot, func(kind StreamKind, peer *Peer) status {
		if kind == streamNone {
			return statusOK
		}
		s.mutex.Lock()
		stream = s.streams[kind]
		s.mutex.Unlock()
		switch {
		case stream.handle == nil:
			return statusNoHandler
		case !stream.allowed.allowsPeer(peer):
			return statusPermissionDenied
		}
		return statusOK
	})
	if err != nil {
		// A port check, or a peer that dials before the handlers are set, is not worth a warning.
		if !conn.IsClosed() && !errors.Is(err, io.EOF) && !errors.Is(err, syscall.ECONNRESET) && !errors.Is(err, ErrNoHandler) {
			s.logWarning(&s.handshakeWarning, "handshake failed", "remote_address", conn.connection.socket.conn.RemoteAddr().String(), "error", err)
		}
		s.removeConnection(conn)
		return
	}
	if slot.queueDelay >= time.Second {
		s.logWarning(&s.queueWarning, "TLS handshakes wait for a processor", "delay", slot.queueDelay, "queued_count", s.openingCount.Load())
	}
	s.transport.monitorTrust(&conn.connection)
	s.goroutines.Go(func() {
		defer s.removeConnection(conn)
		if stream.handle == nil {
			conn.serveRequests()
			return
		}
		conn.activeCount.Add(1) // A stream is never idle.
		conn.finishOpening()
		stream.handle(s.transport.newStream(&conn.connection))
	})
}

func (s *Server) logWarning(limiter *rate.Sometimes, message string, attributes ...any) {
	isDue := false
	limiter.Do(func() { isDue = true })
	if isDue {
		s.transport.logger.Warn(message, attributes...)
	}
}
