package rpc

import (
	"errors"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxEventsPerPoll = 1024
	socketEvents     = unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET
)

// eventLoop reads the TCP sockets of one daemon. One goroutine at a time, the dispatcher, polls them and
// serves those that are ready (worker.go). Under load from many clients it polls at intervals (pacer.go), so
// that requests share wake-ups, messages to peers and syncs. See journal/event-loop.md.
//
// The sockets are not in the Go runtime's poller, where each packet would wake a thread. The dispatcher waits
// there for one descriptor, the gate. The gate is an epoll set that holds the timer of the next poll, the
// urgent sockets and, unless the loop is paced, the set of all sockets.
type eventLoop struct {
	socketSet, gate, timer int
	gateFile               *os.File
	gateConn               syscall.RawConn
	stopped                chan struct{}

	// These belong to the dispatcher.
	pacer      pacer
	backlog    backlog
	events     [maxEventsPerPoll]unix.EpollEvent
	eventCount int
	waitCount  int
	mayWait    bool
	checkGate  func(uintptr) bool

	deferred deferredFlushes
	// requestCost is the recent time, in nanoseconds, for serving a socket that is not a stream.
	requestCost atomic.Int64

	mutex sync.Mutex
	// sockets is indexed by descriptor. A stale event for a reused descriptor costs one empty read.
	sockets           []*polledSocket
	isPaced, isClosed bool
}

func startEventLoop(config BatchingConfig) (_ *eventLoop, err error) {
	l := &eventLoop{stopped: make(chan struct{}), pacer: newPacer(config)}
	l.backlog.initialize()
	var failures [3]error
	l.socketSet, failures[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	l.gate, failures[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	l.timer, failures[2] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err = errors.Join(failures[:]...); err == nil {
		err = errors.Join(unix.SetNonblock(l.gate, true),
			controlEpoll(l.gate, unix.EPOLL_CTL_ADD, l.timer, unix.EPOLLIN), controlEpoll(l.gate, unix.EPOLL_CTL_ADD, l.socketSet, unix.EPOLLIN))
	}
	if l.gateFile = os.NewFile(uintptr(l.gate), "event loop"); err == nil {
		l.gateConn, err = l.gateFile.SyscallConn()
	}
	if err != nil {
		l.closeDescriptors()
		return nil, os.NewSyscallError("create the event loop", err)
	}
	l.checkGate = l.isGateOpen
	go (&worker{loop: l, isDispatcher: true}).run()
	return l, nil
}

func controlEpoll(set, operation, descriptor int, events uint32) error {
	return unix.EpollCtl(set, operation, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)})
}

func pollEpoll(set int, events []unix.EpollEvent) int {
	count, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}

func (l *eventLoop) closeDescriptors() {
	_, _, _ = l.gateFile.Close(), unix.Close(l.socketSet), unix.Close(l.timer)
}

// stop ends the dispatcher and every socket that is still polled.
func (l *eventLoop) stop() {
	_ = l.gateFile.SetReadDeadline(time.Unix(1, 0))
	<-l.stopped
	l.pacer.config.notify(false)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
	l.closeDescriptors()
	for _, polled := range l.backlog.sockets {
		polled.finished <- ErrClosed
	}
	for _, polled := range l.sockets {
		if polled != nil {
			_ = unix.Shutdown(polled.descriptor, unix.SHUT_RDWR)
			if polled.claim() {
				polled.finished <- ErrClosed
			}
		}
	}
}

// requeue gives up the ownership of a socket that may have more input, and raises its event again.
func (l *eventLoop) requeue(polled *polledSocket) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		polled.finished <- ErrClosed
		return
	}
	polled.pendingEvents.Store(0)
	_ = controlEpoll(l.socketSet, unix.EPOLL_CTL_MOD, polled.descriptor, socketEvents)
	if polled.isUrgent {
		_ = controlEpoll(l.gate, unix.EPOLL_CTL_MOD, polled.descriptor, unix.EPOLLIN|unix.EPOLLET)
	}
	// The input has waited already, so the next poll is due.
	if l.isPaced {
		l.setTimer(time.Nanosecond)
	}
}

// receive serves a socket until it fails, and returns the cause.
func (l *eventLoop) receive(polled *polledSocket) error {
	l.mutex.Lock()
	err := ErrClosed
	if !l.isClosed {
		err = os.NewSyscallError("epoll_ctl", controlEpoll(l.socketSet, unix.EPOLL_CTL_ADD, polled.descriptor, socketEvents))
	}
	if err != nil {
		l.mutex.Unlock()
		return err
	}
	if missingCount := polled.descriptor + 1 - len(l.sockets); missingCount > 0 {
		l.sockets = append(l.sockets, make([]*polledSocket, missingCount)...)
	}
	l.sockets[polled.descriptor] = polled
	l.mutex.Unlock()

	err = <-polled.finished
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sockets[polled.descriptor] = nil
	if !l.isClosed {
		_ = controlEpoll(l.socketSet, unix.EPOLL_CTL_DEL, polled.descriptor, 0)
		l.setUrgentLocked(polled, false)
	}
	return err
}

// poll adds the ready sockets to the backlog, and waits for one if there is none. It fails once the loop has stopped.
func (l *eventLoop) poll() error {
	l.mayWait = l.eventCount < maxEventsPerPoll && len(l.backlog.sockets) == 0
	l.waitCount, l.eventCount = 0, 0
	if err := l.gateConn.Read(l.checkGate); err != nil {
		return err
	}
	if l.waitCount == 0 {
		// The dispatcher has not left its processor since the last poll, and other goroutines may need it.
		runtime.Gosched()
	}
	if l.eventCount == 0 {
		l.eventCount = pollEpoll(l.socketSet, l.events[:])
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.pacer.getTime()
	for _, event := range l.events[:l.eventCount] {
		polled := l.sockets[event.Fd]
		if polled == nil {
			continue
		}
		if !polled.isStream {
			l.pacer.countEvent(polled)
		}
		if polled.claim() {
			l.backlog.add(polled, now)
		}
	}
	l.updatePaceLocked()
	return nil
}

// isGateOpen reports whether the dispatcher may go on. The runtime calls it at the start of a wait and after
// each event of the gate.
func (l *eventLoop) isGateOpen(uintptr) bool {
	switch {
	case !l.mayWait:
		return true
	case l.pacer.interval == 0:
		if l.eventCount = pollEpoll(l.socketSet, l.events[:]); l.eventCount > 0 {
			return true
		}
	case l.waitCount > 0:
		return true
	default:
		remaining := l.pacer.nextPoll - l.pacer.getTime()
		if remaining < minSleep {
			return true
		}
		l.setTimer(remaining)
		if len(l.pacer.urgent) > 0 && pollEpoll(l.gate, l.events[:1]) > 0 {
			return true
		}
	}
	l.waitCount++
	return false
}

// setTimer makes the timer unreadable until delay has passed, or for ever if that is zero.
func (l *eventLoop) setTimer(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(l.timer), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

// updatePaceLocked schedules the next poll, and at the end of a window applies the pacer's new choice.
func (l *eventLoop) updatePaceLocked() {
	previouslyUrgent := l.pacer.urgent
	if !l.pacer.recordPoll() {
		return
	}
	for _, polled := range previouslyUrgent {
		l.setUrgentLocked(polled, slices.Contains(l.pacer.urgent, polled))
	}
	for _, polled := range l.pacer.urgent {
		l.setUrgentLocked(polled, true)
	}
	if isPaced := l.pacer.interval != 0; isPaced != l.isPaced {
		l.isPaced = isPaced
		events := uint32(0)
		if !isPaced {
			events = unix.EPOLLIN
			l.setTimer(0)
		}
		_ = controlEpoll(l.gate, unix.EPOLL_CTL_MOD, l.socketSet, events)
		l.pacer.config.notify(isPaced)
	}
}

func (l *eventLoop) setUrgentLocked(polled *polledSocket, isUrgent bool) {
	isUrgent = isUrgent && l.sockets[polled.descriptor] == polled
	if isUrgent == polled.isUrgent {
		return
	}
	operation := unix.EPOLL_CTL_DEL
	if polled.isUrgent = isUrgent; isUrgent {
		operation = unix.EPOLL_CTL_ADD
	}
	_ = controlEpoll(l.gate, operation, polled.descriptor, unix.EPOLLIN|unix.EPOLLET)
}
