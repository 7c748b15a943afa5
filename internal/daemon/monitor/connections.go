package monitor

import (
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"
)

// maxConnectionCount bounds the descriptors that HTTP clients, which need no certificate, take from the daemon.
const maxConnectionCount = 128

// connectionLimiter closes the connection with the oldest request at the limit. Refusing the new one would let a
// client with idle connections fail the health checks.
type connectionLimiter struct {
	mutex sync.Mutex
	// conns is ordered by the start of the connection or of its latest request.
	conns []net.Conn
}

// recordState is an http.Server.ConnState hook.
func (l *connectionLimiter) recordState(conn net.Conn, state http.ConnState) {
	if encrypted, ok := conn.(*tls.Conn); ok {
		conn = encrypted.NetConn() // tls.Conn.Close can block on its alert.
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.Index(l.conns, conn)
	if index >= 0 && state != http.StateIdle {
		l.conns = slices.Delete(l.conns, index, index+1)
	}
	if state == http.StateNew || state == http.StateActive && index >= 0 {
		l.conns = append(l.conns, conn)
	}
	if len(l.conns) > maxConnectionCount {
		_ = l.conns[0].Close()
		l.conns = slices.Delete(l.conns, 0, 1)
	}
}
