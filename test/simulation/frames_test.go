package simulation

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// The parts of the wire format of package rpc that locate and classify frames.
const (
	helloPrefixSize       = 12
	helloSizeOffset       = 10
	helloStreamKindOffset = 13

	frameHeaderSize      = 14
	frameKindOffset      = 4
	frameMethodOffset    = 5
	frameRequestIDOffset = 6

	frameRequest = 1
	frameReply   = 2
	framePush    = 3
	frameData    = 6

	// unusedRequestID makes the sender ignore the reply to a duplicate.
	unusedRequestID = 1 << 63
)

// frameRule gives the probabilities of the faults of each frame that a host receives.
type frameRule struct {
	// kinds are the affected frame kinds. frameData counts only on a Raft stream.
	kinds                  []byte
	drop, duplicate, delay float64
	maxDelay               time.Duration
}

// frameFaults drops, duplicates and reorders whole frames, which TCP and so memorynetwork never do. It stands
// for what a lost connection or a retry on another connection does, at any single message.
type frameFaults struct {
	faultCount atomic.Int64
	mutex      sync.Mutex
	random     *rand.Rand
	rules      map[string]*frameRule // by receiving host
}

func (f *frameFaults) setRule(host string, rule *frameRule) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.rules[host] = rule
}

// drawDeliveries returns the delay of each copy of a frame, and false if the frame has no fault.
func (f *frameFaults) drawDeliveries(host string, kind byte) (delays []time.Duration, hasFault bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	rule := f.rules[host]
	if rule == nil || !slices.Contains(rule.kinds, kind) {
		return nil, false
	}
	delay := drawDuration(f.random, time.Millisecond, rule.maxDelay)
	switch draw := f.random.Float64(); {
	case draw < rule.drop:
	case draw < rule.drop+rule.duplicate:
		delays = []time.Duration{0, delay}
	case draw < rule.drop+rule.duplicate+rule.delay:
		delays = []time.Duration{delay}
	default:
		return nil, false
	}
	f.faultCount.Add(1)
	return delays, true
}

func (f *frameFaults) wrapNetwork(host string, network rpc.Network) rpc.Network {
	return &faultyNetwork{network, f, host}
}

type faultyNetwork struct {
	network rpc.Network
	faults  *frameFaults
	host    string
}

func (n *faultyNetwork) wrapConn(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return &faultyConn{memoryConn: conn.(memoryConn), network: n, closed: make(chan struct{})}, nil
}

func (n *faultyNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return n.wrapConn(n.network.Dial(ctx, address))
}

func (n *faultyNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.network.Listen(address)
	if err != nil {
		return nil, err
	}
	return &faultyListener{listener, n}, nil
}

type faultyListener struct {
	net.Listener
	network *faultyNetwork
}

func (l *faultyListener) Accept() (net.Conn, error) { return l.network.wrapConn(l.Listener.Accept()) }

type memoryConn interface {
	net.Conn
	rpc.NonBlockingWriter
	rpc.UserTimeoutSetter
}

// faultyConn applies faults to its input. A delayed frame follows the first input after its delay. After
// the end of the connection it still arrives, like data in the socket buffer of a slow reader.
type faultyConn struct {
	memoryConn
	network *faultyNetwork
	// hasHello and isRaftStream change only during the handshake, whose steps are sequential.
	hasHello, isRaftStream bool
	unparsed, ready        []byte
	delayed                []delayedFrame
	closed                 chan struct{}
	closeOnce              sync.Once
}

type delayedFrame struct {
	data    []byte
	dueTime time.Time
}

// Write learns the stream kind on the dialer's side, since the listener's hello does not repeat it.
func (c *faultyConn) Write(data []byte) (int, error) {
	if !c.hasHello {
		c.observeHello(data)
	}
	return c.memoryConn.Write(data)
}

func (c *faultyConn) observeHello(hello []byte) {
	c.isRaftStream = c.isRaftStream || rpc.StreamKind(hello[helloStreamKindOffset]) == rpc.StreamRaft
}

func (c *faultyConn) Read(destination []byte) (int, error) {
	for len(c.ready) == 0 {
		size, err := c.memoryConn.Read(destination)
		if err != nil && (errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, syscall.ENETDOWN) || !c.waitForDelayedFrame()) {
			return 0, err
		}
		c.unparsed = append(c.unparsed, destination[:size]...)
		c.parseInput()
		c.delayed = slices.DeleteFunc(c.delayed, func(frame delayedFrame) bool {
			isDue := !time.Now().Before(frame.dueTime)
			if isDue {
				c.ready = append(c.ready, frame.data...)
			}
			return isDue
		})
	}
	size := copy(destination, c.ready)
	c.ready = c.ready[:copy(c.ready, c.ready[size:])]
	return size, nil
}

// waitForDelayedFrame reports whether a delayed frame became due before Close.
func (c *faultyConn) waitForDelayedFrame() bool {
	if len(c.delayed) == 0 {
		return false
	}
	select {
	case <-time.After(time.Until(c.delayed[0].dueTime)):
		return true
	case <-c.closed:
		return false
	}
}

func (c *faultyConn) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	return c.memoryConn.Close()
}

func (c *faultyConn) parseInput() {
	rest := c.unparsed
	for len(rest) >= frameHeaderSize {
		size := frameHeaderSize + int(binary.LittleEndian.Uint32(rest))
		if !c.hasHello {
			size = helloPrefixSize + int(binary.LittleEndian.Uint16(rest[helloSizeOffset:]))
		}
		if len(rest) < size {
			break
		}
		if c.hasHello {
			c.deliverFrame(rest[:size])
		} else {
			c.observeHello(rest)
			c.hasHello, c.ready = true, append(c.ready, rest[:size]...)
		}
		rest = rest[size:]
	}
	c.unparsed = c.unparsed[:copy(c.unparsed, rest)]
}

func (c *faultyConn) deliverFrame(frame []byte) {
	kind := frame[frameKindOffset]
	var delays []time.Duration
	hasFault := kind != frameData || c.isRaftStream
	if hasFault {
		delays, hasFault = c.network.faults.drawDeliveries(c.network.host, kind)
	}
	if !hasFault {
		c.ready = append(c.ready, frame...)
		return
	}
	if kind == frameRequest && len(delays) > 1 && pb.Method(frame[frameMethodOffset]) == pb.Method_METHOD_MUTATE {
		// A refusal promises that the attempt never applies, which holds only on a connection without duplicates.
		// So a mutation is duplicated in the way that TCP allows: the client sees its connection end and repeats
		// the request on another, and the server reads the first attempt late.
		_ = c.memoryConn.Close()
		c.delayed = append(c.delayed, delayedFrame{slices.Clone(frame), time.Now().Add(delays[1])})
		return
	}
	for index, delay := range delays {
		data := slices.Clone(frame)
		if kind == frameRequest && index > 0 {
			binary.LittleEndian.PutUint64(data[frameRequestIDOffset:], unusedRequestID)
		}
		c.delayed = append(c.delayed, delayedFrame{data, time.Now().Add(delay)})
	}
}
