package memorynetwork

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"sync"
	"syscall"
	"time"
)

const (
	firstEphemeralPort = 32768
	// synRetryInterval is the time between two attempts of a dial on a cut link.
	synRetryInterval = time.Second
	// maxBacklogCount bounds the connections of a listener that have not been accepted.
	maxBacklogCount = 4096
)

// Host is one run of one host. It implements rpc.Network.
type Host struct {
	network *Network
	name    string
	// changed wakes the host's dials and accepts.
	changed   sync.Cond
	isCrashed bool
	isSilent  bool
	isPaused  bool
}

// address is a net.Addr.
type address string

func (address) Network() string  { return "memory" }
func (a address) String() string { return string(a) }

func (n *Network) allocateAddress(host string) string {
	n.lastPort++
	return net.JoinHostPort(host, strconv.Itoa(n.lastPort))
}

// Listen binds listenAddress, which is unique in the network. Port 0 is replaced with an unused port.
func (h *Host) Listen(listenAddress string) (net.Listener, error) {
	n := h.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if host, port, err := net.SplitHostPort(listenAddress); err == nil && port == "0" {
		listenAddress = n.allocateAddress(host)
	}
	switch {
	case h.isCrashed:
		return nil, fmt.Errorf("listen %s: %w", listenAddress, syscall.ENETDOWN)
	case n.listeners[listenAddress] != nil:
		return nil, fmt.Errorf("listen %s: %w", listenAddress, syscall.EADDRINUSE)
	}
	l := &listener{host: h, address: address(listenAddress)}
	n.listeners[listenAddress] = l
	n.addressOwners[listenAddress] = h.name
	return l, nil
}

// Dial connects to remoteAddress, which takes one round trip. On a cut link it blocks until ctx ends or
// a retry succeeds.
func (h *Host) Dial(ctx context.Context, remoteAddress string) (net.Conn, error) {
	defer context.AfterFunc(ctx, func() { broadcastLocked(&h.changed) })()
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	c, err := h.dialLocked(ctx, remoteAddress)
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", remoteAddress, err)
	}
	return c, nil
}

func (h *Host) dialLocked(ctx context.Context, remoteAddress string) (*conn, error) {
	n := h.network
	for attemptTime := time.Now(); ; attemptTime = time.Now().Add(synRetryInterval) {
		if err := h.sleepLocked(ctx, attemptTime); err != nil {
			return nil, err
		}
		target, isKnown := n.addressOwners[remoteAddress]
		if !isKnown {
			target, _, _ = net.SplitHostPort(remoteAddress)
		}
		if !n.isReachable(h.name, target) || !n.isReachable(target, h.name) {
			continue
		}
		if err := h.sleepLocked(ctx, n.getArrivalTime(target, h.name, n.getArrivalTime(h.name, target, time.Now()))); err != nil {
			return nil, err
		}
		switch l := n.listeners[remoteAddress]; {
		case !n.isReachable(h.name, target):
		case l == nil:
			return nil, syscall.ECONNREFUSED
		case len(l.backlog) < maxBacklogCount:
			local, remote := n.newConn(h, address(n.allocateAddress(h.name))), n.newConn(l.host, l.address)
			local.peer, remote.peer = remote, local
			l.backlog = append(l.backlog, remote)
			l.host.changed.Broadcast()
			return local, nil
		}
	}
}

// sleepLocked returns nil once wakeTime has passed and the host is running.
func (h *Host) sleepLocked(ctx context.Context, wakeTime time.Time) error {
	for {
		switch {
		case h.isCrashed:
			return syscall.ENETDOWN
		case ctx.Err() != nil:
			return ctx.Err()
		case h.isPaused:
			h.changed.Wait()
		case hasPassed(wakeTime):
			return nil
		default:
			waitUntil(&h.changed, wakeTime)
		}
	}
}

type listener struct {
	host     *Host
	address  address
	backlog  []*conn
	isClosed bool
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	l.host.network.mutex.Lock()
	defer l.host.network.mutex.Unlock()
	for !l.isClosed {
		if len(l.backlog) > 0 && !l.host.isPaused {
			accepted := l.backlog[0]
			l.backlog = l.backlog[1:]
			return accepted, nil
		}
		l.host.changed.Wait()
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.host.network.mutex.Lock()
	defer l.host.network.mutex.Unlock()
	if l.isClosed {
		return net.ErrClosed
	}
	l.closeLocked()
	return nil
}

func (l *listener) closeLocked() {
	l.isClosed = true
	delete(l.host.network.listeners, string(l.address))
	for _, c := range l.backlog {
		c.crash(l.host.isSilent)
	}
	l.backlog = nil
	l.host.changed.Broadcast()
}
