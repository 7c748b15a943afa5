package rpc

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"
)

// Network creates connections. A connection that is not a Linux TCP socket should implement
// NonBlockingWriter and UserTimeoutSetter.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// NonBlockingWriter lets a sender write on its own goroutine. Without it every write starts one.
type NonBlockingWriter interface {
	// TryWrite writes the prefix of data that fits in the send buffer, which may be empty.
	TryWrite(data []byte) (int, error)
}

// UserTimeoutSetter is the equivalent of the socket option TCP_USER_TIMEOUT.
type UserTimeoutSetter interface {
	// SetUserTimeout makes the connection fail when sent data stays unacknowledged for timeout.
	SetUserTimeout(timeout time.Duration) error
}

// TCP is the Network of the operating system.
type TCP struct{}

// getKeepAliveConfig returns the settings that reclaim idle connections to dead hosts. Connections
// in use are checked much sooner, by pings.
func getKeepAliveConfig() net.KeepAliveConfig {
	return net.KeepAliveConfig{Enable: true, Idle: time.Minute, Interval: 10 * time.Second, Count: 3}
}

// Listen implements Network.
func (TCP) Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAliveConfig: getKeepAliveConfig()}
	// Go listens with Multipath TCP by default, which does not support every TCP socket option.
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp", address)
}

// Dial implements Network.
func (TCP) Dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{KeepAliveConfig: getKeepAliveConfig()}
	return dialer.DialContext(ctx, "tcp", address)
}

func isOutOfDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}
