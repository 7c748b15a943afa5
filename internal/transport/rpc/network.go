package rpc

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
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
	return dialTCP(ctx, address, new(connectingSocket))
}

// connectingSocket is the socket of a dialTCP in progress. A process that lacks CPU runs its timers on time, but notices
// only seconds later that the kernel has completed a connection.
type connectingSocket struct {
	atomic.Pointer[syscall.RawConn]
}

func dialTCP(ctx context.Context, address string, socket *connectingSocket) (net.Conn, error) {
	dialer := net.Dialer{KeepAliveConfig: getKeepAliveConfig(), Control: func(_, _ string, raw syscall.RawConn) error {
		socket.Store(&raw)
		return nil
	}}
	dialContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		if !socket.isConnected() {
			cancel()
		}
	})()
	conn, err := dialer.DialContext(dialContext, "tcp", address)
	if err != nil && dialContext.Err() != nil {
		return nil, ctx.Err()
	}
	return conn, err
}

func (s *connectingSocket) isConnected() (isConnected bool) {
	raw := s.Load()
	if raw == nil {
		return false
	}
	_ = (*raw).Control(func(descriptor uintptr) { // It fails for a closed socket.
		_, err := syscall.Getpeername(int(descriptor))
		isConnected = err == nil
	})
	return isConnected
}

func isOutOfDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}
