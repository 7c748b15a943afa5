package rpc

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// MaxRetainedSize is the default bound on the sum of unsent replies and incomplete requests over the clients of a Server.
	MaxRetainedSize = 256 << 20
	// checksPerLimit is the number of checks in which the sum can grow by the limit.
	checksPerLimit = 8
)

var errRetainsTooMuch = fmt.Errorf("%w: the unread replies and incomplete requests of all clients exceed their limit", ErrOverloaded)

// retention decides when a Server sums the buffers of its connections.
type retention struct {
	limit atomic.Int64
	// growth is what the buffers have gained since the last check.
	growth atomic.Int64
	// mutex serializes the checks. Concurrent ones would each close a connection for the same excess.
	mutex sync.Mutex
}

// SetRetentionLimit replaces MaxRetainedSize with limit, in bytes.
func (s *Server) SetRetentionLimit(limit int64) { s.retention.limit.Store(limit) }

// measureRetention returns the size of the connection's buffers, and its increase since the last call.
func (c *ServerConn) measureRetention() (size, growth int64) {
	size = c.connection.queuedSize.Load() + c.partialSize.Load()
	if size == c.retainedSize.Load() {
		return size, 0
	}
	return size, size - c.retainedSize.Swap(size)
}

// checkRetention is called after the connection's buffers may have grown.
func (c *ServerConn) checkRetention() {
	if _, growth := c.measureRetention(); growth > 0 {
		r := &c.server.retention
		if total := r.growth.Add(growth); total >= r.limit.Load()/checksPerLimit && r.growth.CompareAndSwap(total, 0) {
			c.server.enforceRetentionLimit()
		}
	}
}

// enforceRetentionLimit closes the connections of clients that retain most, until the rest is within the limit.
func (s *Server) enforceRetentionLimit() {
	type retainer struct {
		conn *ServerConn
		size int64
	}
	s.retention.mutex.Lock()
	defer s.retention.mutex.Unlock()
	var retainers []retainer
	excess := -s.retention.limit.Load()
	for _, conn := range s.listConnections() {
		// Only a connection that has finished its handshake has a size, and so a Peer.
		if size, _ := conn.measureRetention(); size > 0 && !conn.IsClosed() && !conn.Peer().Role.IsDaemon() {
			retainers, excess = append(retainers, retainer{conn, size}), excess+size
		}
	}
	slices.SortFunc(retainers, func(a, b retainer) int { return cmp.Compare(b.size, a.size) })
	for ; excess > 0; retainers = retainers[1:] {
		_ = retainers[0].conn.connection.close(errRetainsTooMuch)
		excess -= retainers[0].size
	}
}
