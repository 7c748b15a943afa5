package rpc

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// ownReaderLimit is the number of a process's client connections that are read by their own goroutines.
	ownReaderLimit = 32
	// maxReplyPollInterval bounds how long a reply waits to be read together with others.
	maxReplyPollInterval = 200 * time.Microsecond
)

// sharedLoop is the event loop for the TCP connections of a process's clients, beyond the first ownReaderLimit.
// A process that awaits many replies then polls at intervals, and the delivery of a reply wakes no thread. Like the
// poller of the Go runtime it belongs to the process, and it runs only while it has connections.
// See journal/reply-wake-ups.md.
type sharedLoop struct {
	unfinishedCallCount atomic.Int64

	mutex                       sync.Mutex
	loop                        *eventLoop
	ownReaderCount, polledCount int
}

var processLoop sharedLoop

// acquire returns the loop for one more connection, or nil if that reads by itself. release must follow.
func (s *sharedLoop) acquire() *eventLoop {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ownReaderCount >= ownReaderLimit && s.loop == nil {
		// Without descriptors for the loop, the connection still works.
		s.loop, _ = startEventLoop(BatchingConfig{MaxPollInterval: maxReplyPollInterval, unfinishedCallCount: &s.unfinishedCallCount})
	}
	if s.ownReaderCount < ownReaderLimit || s.loop == nil {
		s.ownReaderCount++
		return nil
	}
	s.polledCount++
	return s.loop
}

// release takes the result of acquire.
func (s *sharedLoop) release(loop *eventLoop) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if loop == nil {
		s.ownReaderCount--
	} else if s.polledCount--; s.polledCount == 0 {
		s.loop = nil
		loop.stop()
	}
}

// countCalls records the start or the end of calls. s may be nil.
func (s *sharedLoop) countCalls(change int64) {
	if s != nil {
		s.unfinishedCallCount.Add(change)
	}
}
