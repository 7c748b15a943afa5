package rpc

import (
	"crypto/tls"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/platform/processors"
)

// A listener queues the TLS handshakes for which it has no processor, and finishes each. While one is queued, the listener
// sends notices, by which the dialer distinguishes it from a process that is paused or cut off. See journal/handshake-storms.md.
const (
	// A dialer that accepts notices offers one of these by ALPN. The listener selects neither.
	clientProtocol, daemonProtocol = "rangefs-client", "rangefs-daemon"
	// queueNotice is one byte before the listener's first TLS record. No record starts with it.
	queueNotice = 1
	// The interval between notices is the time since the start of the handshake, within these bounds.
	minNoticeInterval, maxNoticeInterval = 250 * time.Millisecond, 4 * time.Second
	// maxNoticeCount ends a dial after about four minutes of notices, which are not authenticated.
	maxNoticeCount = 64
	// noticeTolerance is how late the listener's first byte or next notice may be before callers look for another replica.
	noticeTolerance = 900 * time.Millisecond
	// maxLegacyAdmissionDelay is below the 4 s after which a dialer that accepts no notices gives up.
	maxLegacyAdmissionDelay = 3 * time.Second
)

var errHandshakeShed = fmt.Errorf("%w: a TLS handshake of an earlier release waited %s for a processor", ErrOverloaded, maxLegacyAdmissionDelay)

func getNoticeInterval(age time.Duration) time.Duration {
	return min(max(age, minNoticeInterval), maxNoticeInterval)
}

// handshakePriority orders the queue. The lowest value is first.
type handshakePriority int

const (
	// priorityStarted is that of every step after the first.
	priorityStarted handshakePriority = iota
	// priorityDaemon keeps Raft and heartbeats from waiting for a farm. It is only the dialer's claim, and grants nothing else.
	priorityDaemon
	// priorityLegacy is that of a dialer that accepts no notices, and so cannot wait.
	priorityLegacy
	priorityClient
	priorityCount
)

// handshakeAdmission bounds the accepted TLS handshakes that compute at once. Thousands of runnable
// handshakes would delay heartbeats and requests by seconds.
type handshakeAdmission struct {
	mutex         sync.Mutex
	freeSlotCount int
	// queues are bounded by the connection limit. Each element is a result of requestSlot.
	queues [priorityCount][]chan struct{}
}

func getHandshakeSlotCount() int { return processors.GetCount()/2 + 1 }

// requestSlot returns a channel that is closed once the caller has a slot.
func (a *handshakeAdmission) requestSlot(priority handshakePriority) chan struct{} {
	granted := make(chan struct{})
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.freeSlotCount > 0 {
		a.freeSlotCount--
		close(granted)
	} else {
		a.queues[priority] = append(a.queues[priority], granted)
	}
	return granted
}

func (a *handshakeAdmission) releaseSlot() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for priority, queue := range a.queues {
		if len(queue) > 0 {
			close(queue[0])
			queue[0], a.queues[priority] = nil, queue[1:]
			return
		}
	}
	a.freeSlotCount++
}

// cancelRequest withdraws a result of requestSlot, or releases its slot.
func (a *handshakeAdmission) cancelRequest(priority handshakePriority, granted chan struct{}) {
	a.mutex.Lock()
	index := slices.Index(a.queues[priority], granted)
	if index >= 0 {
		a.queues[priority] = slices.Delete(a.queues[priority], index, index+1)
	}
	a.mutex.Unlock()
	if index < 0 {
		a.releaseSlot()
	}
}

// handshakeSlot is the admission of one handshake. It is held from the ClientHello or a later read to the next read or write,
// and never while the connection waits for its peer. A nil slot admits everything.
type handshakeSlot struct {
	admission *handshakeAdmission
	socket    *socket
	// queueDelay is how long the first step has waited.
	queueDelay         time.Duration
	hasStarted, isHeld bool
}

// admitClientHello is the GetConfigForClient of a listener, which crypto/tls calls before any cryptography.
func admitClientHello(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	priority := priorityLegacy
	if slices.Contains(hello.SupportedProtos, daemonProtocol) {
		priority = priorityDaemon
	} else if slices.Contains(hello.SupportedProtos, clientProtocol) {
		priority = priorityClient
	}
	records := hello.Conn.(*recordConn)
	err := records.slot.acquireFirst(priority)
	if err != nil {
		records.slot.socket.close() // The dialer would take the alert of crypto/tls for a rejection of its certificate.
	}
	return nil, err
}

func (s *handshakeSlot) acquireFirst(priority handshakePriority) error {
	granted, start := s.admission.requestSlot(priority), time.Now()
	if err := s.waitInQueue(priority, granted, start); err != nil {
		s.admission.cancelRequest(priority, granted)
		return err
	}
	s.hasStarted, s.isHeld, s.queueDelay = true, true, time.Since(start)
	if s.socket.hasPeerClosed() {
		return io.EOF
	}
	// A goroutine that a channel wakes runs next, so without this the handshakes would keep the processor.
	runtime.Gosched()
	return s.socket.conn.SetDeadline(time.Now().Add(acceptHandshakeTimeout))
}

func (s *handshakeSlot) waitInQueue(priority handshakePriority, granted chan struct{}, start time.Time) error {
	delay := minNoticeInterval
	if priority == priorityLegacy {
		delay = maxLegacyAdmissionDelay
	}
	timer := time.NewTimer(delay)
	defer timer.Stop()
	for {
		select {
		case <-granted:
			return nil
		case <-timer.C:
		}
		if priority == priorityLegacy {
			return errHandshakeShed
		}
		if err := s.socket.write([]byte{queueNotice}, acceptHandshakeTimeout); err != nil {
			return io.EOF // The dialer has left.
		}
		timer.Reset(getNoticeInterval(time.Since(start)))
	}
}

func (s *handshakeSlot) release() {
	if s != nil && s.isHeld {
		s.admission.releaseSlot()
		s.isHeld = false
	}
}

func (c *recordConn) readAdmitted(destination []byte) (int, error) {
	s := c.slot
	s.release()
	size, err := c.Conn.Read(destination)
	// After a read that fills destination, the record is almost always incomplete and another read follows.
	if s != nil && s.hasStarted && err == nil && size < len(destination) {
		<-s.admission.requestSlot(priorityStarted)
		s.isHeld = true
		runtime.Gosched()
	}
	return size, err
}

func (c *recordConn) writeAdmitted(records []byte) (int, error) {
	c.slot.release()
	return c.Conn.Write(records)
}
