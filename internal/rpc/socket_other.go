//go:build !linux

package rpc

import (
	"net"
	"time"
)

// rawSocket is implemented only for Linux. Elsewhere a socket uses the methods of net.Conn.
type rawSocket struct{ unavailableRawSocket }

type unavailableRawSocket interface {
	NonBlockingWriter
	receive(consume func(chunk []byte) error) error
	setUserTimeout(timeout time.Duration) error
	isNearDescriptorLimit() bool
}

func newRawSocket(net.Conn) *rawSocket { return nil }
