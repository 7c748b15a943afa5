package client

import (
	"context"
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// sessionWindow is the count of results that a partition stores for one client: those from its lowest
// unfinished sequence on.
const sessionWindow = 4096

// observedIndexLifetime is the age up to which a new mutation uses an observed index. A partition accepts the
// index for at least 60 s of serving time, so the retries have the rest. No clock affects safety here.
const observedIndexLifetime = 20 * time.Second

// session makes the mutations of one client in one partition apply at most once.
type session struct {
	lastSequence uint64
	// declaredSequence is the lowest unfinished sequence in the header of the latest mutation.
	declaredSequence uint64
	// unfinished is sorted.
	unfinished []uint64
	// waiters get their sequences in order of arrival, as the window advances.
	waiters []*sequenceWaiter
	// observedIndex is the highest applied index that a response with recoveryCount has shown.
	observedIndex, recoveryCount uint64
	// observedIndexExpiry is a time of the client's clock.
	observedIndexExpiry time.Duration
}

// sequenceWaiter is a mutation that waits for room in the window of a session.
type sequenceWaiter struct {
	// header is nil once the mutation has its sequence or has stopped waiting.
	header       *pb.Session
	furtherCount uint64
	assigned     chan struct{}
}

func (s *session) hasRoom(furtherCount uint64) bool {
	return len(s.unfinished) == 0 || s.lastSequence+1+furtherCount-s.unfinished[0] < sessionWindow
}

// getSession requires s.mutex.
func (s *fileSystemState) getSession(partitionID uint64) *session {
	current := s.sessions[partitionID]
	if current == nil {
		if s.sessions == nil {
			s.sessions = map[uint64]*session{}
		}
		current = new(session)
		s.sessions[partitionID] = current
	}
	return current
}

func (s *fileSystemState) hasRecentIndex(partitionID uint64) bool {
	now := s.client.clock.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return now < s.getSession(partitionID).observedIndexExpiry
}

// fetchIndex observes the applied index of the partition that owns number. With an old index, a retry after a
// lost attempt would be refused, and its outcome would stay unknown. See journal/fault-runner.md.
// edges are those that led to number, if any.
func (o *operation) fetchIndex(number uint64, edges []byte) error {
	x := o.client.acquireExchange()
	defer o.client.releaseExchange(x)
	x.setRead(pb.ReadKind_READ_KIND_GET_INDEX, number, "").MaxHintCount = 1
	x.request.Edges = edges
	return o.execute(x)
}

// beginSequence fills header for a new mutation. It returns false if the window is full. The furtherCount
// sequences that follow are unfinished for as long as that of header is.
func (s *fileSystemState) beginSequence(partitionID uint64, header *pb.Session, furtherCount uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.getSession(partitionID)
	if len(current.waiters) > 0 || !current.hasRoom(furtherCount) {
		return false
	}
	s.assignSequence(current, header, furtherCount)
	return true
}

// beginRenewalSequence is beginSequence regardless of the window, for a renewal of retained inodes.
func (s *fileSystemState) beginRenewalSequence(partitionID uint64, header *pb.Session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.assignSequence(s.getSession(partitionID), header, 0)
}

// assignSequence requires s.mutex.
func (s *fileSystemState) assignSequence(current *session, header *pb.Session, furtherCount uint64) {
	current.lastSequence++
	current.unfinished = append(current.unfinished, current.lastSequence)
	header.ClientId, header.Sequence = s.client.id, current.lastSequence
	header.LowestUnfinishedSequence, header.ObservedIndex = current.unfinished[0], current.observedIndex
	current.lastSequence += furtherCount
	current.declaredSequence = header.LowestUnfinishedSequence
}

// updateHeader sets the current lowest unfinished sequence in the header of an unfinished mutation, and returns
// the count of sequences that were begun after it.
func (s *fileSystemState) updateHeader(partitionID uint64, header *pb.Session) (laterCount uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.getSession(partitionID)
	if len(current.unfinished) > 0 {
		header.LowestUnfinishedSequence = current.unfinished[0]
	}
	return current.lastSequence - header.Sequence
}

// endSequence states that the mutation or the batch with this sequence will not be sent again, except for the
// members of the batch in kept, which is sorted. Those must be ended one by one.
func (s *fileSystemState) endSequence(partitionID, sequence uint64, kept ...uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.getSession(partitionID)
	index, found := slices.BinarySearch(current.unfinished, sequence)
	if !found {
		return
	}
	if index == 0 && len(kept) == 0 && len(current.unfinished) > 1 {
		current.unfinished = current.unfinished[1:]
	} else {
		current.unfinished = slices.Replace(current.unfinished, index, index+1, kept...)
	}
	s.serveWaiters(current)
}

// serveWaiters requires s.mutex.
func (s *fileSystemState) serveWaiters(current *session) {
	for len(current.waiters) > 0 {
		if waiter := current.waiters[0]; waiter.header != nil {
			if !current.hasRoom(waiter.furtherCount) {
				return
			}
			s.assignSequence(current, waiter.header, waiter.furtherCount)
			waiter.header = nil
			close(waiter.assigned)
		}
		current.waiters[0], current.waiters = nil, current.waiters[1:]
	}
}

// waitForSequence is beginSequence, but waits for up to timeout, or until ctx ends or the client is closed.
func (s *fileSystemState) waitForSequence(ctx context.Context, partitionID uint64, header *pb.Session, furtherCount uint64, timeout time.Duration) bool {
	waiter := &sequenceWaiter{header: header, furtherCount: furtherCount, assigned: make(chan struct{})}
	s.mutex.Lock()
	current := s.getSession(partitionID)
	current.waiters = append(current.waiters, waiter)
	s.serveWaiters(current)
	s.mutex.Unlock()
	select {
	case <-waiter.assigned:
		return true
	case <-time.After(timeout):
	case <-ctx.Done():
	case <-s.client.lifetime.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isAssigned := waiter.header == nil
	waiter.header = nil
	s.serveWaiters(current)
	return isAssigned
}

// observeResponse records the applied index and the route version that a response shows.
func (s *fileSystemState) observeResponse(partitionID uint64, address string, response *pb.Response, sentAt time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.getSession(partitionID)
	if response.RecoveryCount != current.recoveryCount {
		// An index of a lost log could exceed the watermark of an expired session, and a retry would then apply again.
		current.observedIndex, current.recoveryCount = 0, response.RecoveryCount
	}
	current.observedIndex = max(current.observedIndex, response.AppliedIndex)
	if response.Status == pb.Status_STATUS_OK || response.Status == pb.Status_STATUS_SESSION_EXPIRED {
		current.observedIndexExpiry = max(current.observedIndexExpiry, sentAt+observedIndexLifetime)
	}
	s.updateIndexSnapshot(partitionID, response)
	if response.RouteVersion != 0 && response.RouteVersion >= s.announcedVersion.Load() {
		s.refresh.announcer = address
		s.announcedVersion.Store(response.RouteVersion)
	}
}
