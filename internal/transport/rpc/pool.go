package rpc

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// dialRetryDelay is how long the failure of a dial is returned to later calls.
	dialRetryDelay = 100 * time.Millisecond
	// maxFreeCallCount bounds the calls that a pool keeps for reuse.
	maxFreeCallCount = 1024
)

// PoolConfig configures a Pool. Its callbacks may be nil. They run on the goroutine that reads a connection, and
// must not block; they may call Start and Cancel.
type PoolConfig struct {
	// OnPush receives a ServerConn.Push. payload is valid only during the call.
	OnPush func(address string, payload []byte)
	// OnDisconnect runs after the last OnPush of an established connection, and before the pool
	// dials that address again.
	OnDisconnect func(address string)
}

// Pool makes calls over one connection per address, which it dials on demand. It is safe for
// concurrent use.
type Pool struct {
	transport *Transport
	config    PoolConfig
	ctx       context.Context
	cancel    context.CancelFunc

	// monitor runs checkConnections. It is armed only while a reply is expected.
	monitor        *time.Timer
	isMonitorArmed atomic.Bool
	goroutines     sync.WaitGroup
	// queuedCount is the number of handshakes in progress that have had a notice.
	queuedCount atomic.Int32
	// lastQueuedAt is the end of the last such handshake, or nil.
	lastQueuedAt atomic.Pointer[time.Time]

	mutex       sync.Mutex
	connections map[string]*clientConn
	freeCalls   []*call
	// dialCount is the epoch of idleConnection.
	dialCount uint64
	isClosed  bool
}

// NewPool returns a Pool without connections.
func (t *Transport) NewPool(config PoolConfig) *Pool {
	p := &Pool{transport: t, config: config, connections: map[string]*clientConn{}}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.monitor = time.AfterFunc(time.Hour, p.checkConnections)
	p.monitor.Stop()
	return p
}

// Close fails every pending and later call, and waits for the pool's goroutines.
func (p *Pool) Close() {
	p.mutex.Lock()
	p.isClosed = true
	p.monitor.Stop()
	p.mutex.Unlock()
	p.cancel()
	for _, conn := range p.listConnections() {
		if established := conn.connection.Load(); established != nil {
			_ = established.close(ErrClosed)
		}
	}
	p.goroutines.Wait()
}

// Call sends request to address and decodes the reply into response. Either may be nil. An error that
// matches ErrNotSent means that the request was not executed and never will be; a *RemoteError is the
// handler's; after any other the outcome is unknown.
func (p *Pool) Call(ctx context.Context, address string, method Method, request Message, response Decodable) error {
	if err := ctx.Err(); err != nil {
		return wrapNotSent(err)
	}
	return p.Start(address, method, request, response).Wait(ctx, 0)
}

// Start begins a call and never blocks. It encodes request before it returns. response is written only
// inside Wait, so hedged calls may share it. The caller must end the call with Wait or Cancel.
func (p *Pool) Start(address string, method Method, request Message, response Decodable) *PendingCall {
	return &PendingCall{call: p.startCall(address, method, request, response, Timing{}, true)}
}

// Queue is Start without the write, so that many requests share one. The write happens at Flush, or
// when the caller waits for the call.
func (p *Pool) Queue(address string, method Method, request Message, response Decodable) *PendingCall {
	return &PendingCall{call: p.startCall(address, method, request, response, Timing{}, false)}
}

// StartWithTiming is Start, or with isQueued Queue, for a request that states its timing.
func (p *Pool) StartWithTiming(address string, method Method, request Message, response Decodable, timing Timing, isQueued bool) *PendingCall {
	return &PendingCall{call: p.startCall(address, method, request, response, timing, !isQueued)}
}

// DescribeConnection returns the state of the connection to address, for an error message.
func (p *Pool) DescribeConnection(address string) string {
	p.mutex.Lock()
	conn := p.connections[address]
	p.mutex.Unlock()
	if conn == nil {
		return "not connected"
	}
	return conn.describe()
}

// Flush writes the requests that are queued for address.
func (p *Pool) Flush(address string) {
	p.mutex.Lock()
	conn := p.connections[address]
	p.mutex.Unlock()
	if conn != nil {
		conn.flush()
	}
}

// GetPeer connects to address if necessary and returns what it stated in the handshake.
func (p *Pool) GetPeer(ctx context.Context, address string) (Peer, error) {
	p.mutex.Lock()
	conn := p.getConnectionLocked(address)
	p.mutex.Unlock()
	if conn == nil {
		return Peer{}, wrapNotSent(ErrClosed)
	}
	select {
	case <-conn.dialDone:
	case <-ctx.Done():
		return Peer{}, wrapNotSent(ctx.Err())
	}
	if established := conn.connection.Load(); established != nil {
		return established.peer, nil
	}
	return Peer{}, wrapNotSent(conn.getError())
}

// Connect starts a dial to address unless there is a dial or a connection. It never blocks.
func (p *Pool) Connect(address string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.getConnectionLocked(address)
}

// IsUnreachable reports whether the dial to address is pending or has failed, other than by a configuration error. It
// starts a dial if there is none, and never blocks.
func (p *Pool) IsUnreachable(address string) bool {
	p.mutex.Lock()
	conn := p.getConnectionLocked(address)
	p.mutex.Unlock()
	return conn != nil && conn.connection.Load() == nil && !IsConfigurationError(conn.getError())
}

// ConnectionState describes the connection of a Pool to one address.
type ConnectionState int

const (
	// StateDisconnected includes a dial that has no TCP connection yet, and a handshake whose listener's message is overdue.
	StateDisconnected ConnectionState = iota
	// StateHandshaking means that a TLS handshake has begun recently. The listener may be paused.
	StateHandshaking
	// StateQueued means that the listener has recently stated that the TLS handshake waits for a processor.
	StateQueued
	// StateConnected means that the handshake is complete.
	StateConnected
)

// GetState returns the state of the connection to address. It starts no dial.
func (p *Pool) GetState(address string) ConnectionState {
	p.mutex.Lock()
	conn := p.connections[address]
	p.mutex.Unlock()
	if conn == nil {
		return StateDisconnected
	}
	switch watch := conn.handshake.Load(); { // It is cleared after connection is set.
	case conn.connection.Load() != nil:
		return StateConnected
	case watch != nil:
		return watch.getState()
	}
	return StateDisconnected
}

// HasQueuedHandshake reports whether a handshake in progress has had a notice from its listener.
func (p *Pool) HasQueuedHandshake() bool { return p.queuedCount.Load() > 0 }

// HadQueuedHandshake reports whether such a handshake is in progress, or has ended within the last period.
func (p *Pool) HadQueuedHandshake(period time.Duration) bool {
	last := p.lastQueuedAt.Load()
	return p.HasQueuedHandshake() || last != nil && time.Since(*last) < period
}

// IsQueued reports whether GetState is StateQueued. It takes no mutex unless HasQueuedHandshake.
func (p *Pool) IsQueued(address string) bool {
	return p.HasQueuedHandshake() && p.GetState(address) == StateQueued
}

// IsInHandshake reports whether a TLS handshake explains the silence of the peer.
func (s ConnectionState) IsInHandshake() bool { return s == StateHandshaking || s == StateQueued }

func (p *Pool) startCall(address string, method Method, request Message, response Decodable, timing Timing, shouldFlush bool) *call {
	var c *call
	p.mutex.Lock()
	conn := p.getConnectionLocked(address)
	if last := len(p.freeCalls) - 1; last >= 0 {
		c, p.freeCalls = p.freeCalls[last], p.freeCalls[:last]
	}
	p.mutex.Unlock()
	if c == nil {
		c = &call{pool: p, done: make(chan struct{}, 1)}
	}
	c.callState = callState{conn: conn, method: method, timing: timing, response: response, needsFlush: !shouldFlush}
	err := ErrClosed
	if conn != nil {
		err = conn.submit(c, request)
	}
	if err != nil {
		c.complete(wrapNotSent(err))
		return c
	}
	if shouldFlush {
		conn.flush()
	}
	p.armMonitor()
	return c
}

func (p *Pool) releaseCall(c *call) {
	if c.payload != nil {
		c.payload.release()
	}
	c.callState = callState{}
	p.mutex.Lock()
	if len(p.freeCalls) < maxFreeCallCount {
		p.freeCalls = append(p.freeCalls, c)
	}
	p.mutex.Unlock()
}

// getConnectionLocked returns the entry of address, after starting a dial if there is none. It returns
// nil if the pool is closed.
func (p *Pool) getConnectionLocked(address string) *clientConn {
	if p.isClosed {
		return nil
	}
	conn := p.connections[address]
	if conn == nil {
		p.dialCount++
		conn = &clientConn{pool: p, address: address, dialDone: make(chan struct{}), calls: map[uint64]*call{}}
		p.connections[address] = conn
		watch := &dialWatch{caller: conn}
		if p.transport.tls != nil {
			conn.handshake.Store(watch)
		}
		p.goroutines.Go(func() { conn.connect(watch) })
	}
	conn.lastUsedEpoch = p.dialCount
	return conn
}

func (p *Pool) removeConnection(conn *clientConn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.connections, conn.address)
}

func (p *Pool) listConnections() []*clientConn {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Collect(maps.Values(p.connections))
}

// evictIdleConnections closes idle connections if isNearDescriptorLimit or if there are too many.
func (p *Pool) evictIdleConnections(isNearDescriptorLimit bool) {
	var candidates []idleConnection
	p.mutex.Lock()
	if isNearDescriptorLimit || len(p.connections) > p.transport.maxConnections {
		for _, conn := range p.connections {
			if established := conn.connection.Load(); established != nil && !established.isClosed.Load() && !conn.hasCalls() {
				candidates = append(candidates, idleConnection{established, conn.lastUsedEpoch})
			}
		}
	}
	p.mutex.Unlock()
	evictConnections(candidates)
}

func (p *Pool) armMonitor() {
	if p.isMonitorArmed.Load() || p.isMonitorArmed.Swap(true) {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isClosed {
		p.monitor.Reset(p.transport.failureTimeout / checksPerFailureTimeout)
	}
}

func (p *Pool) checkConnections() {
	p.isMonitorArmed.Store(false)
	for _, conn := range p.listConnections() {
		if conn.checkLiveness() {
			p.armMonitor()
		}
	}
}
