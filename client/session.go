package client

import (
	"slices"

	pb "github.com/mulberry-render-works/rangefs/proto"
)

// sessionWindow is the count of results that a partition stores for one client: those from its lowest
// unfinished sequence on.
const sessionWindow = 4096

// session makes the mutations of one client in one partition apply at most once.
type session struct {
	lastSequence uint64
	// unfinished is sorted.
	unfinished []uint64
	// observedIndex is the highest applied index that a response has shown.
	observedIndex uint64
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

// beginSequence fills header for a new mutation. It returns false if the window is full.
func (s *fileSystemState) beginSequence(partitionID uint64, header *pb.Session) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.getSession(partitionID)
	if len(current.unfinished) > 0 && current.lastSequence+1-current.unfinished[0] >= sessionWindow {
		return false
	}
	current.lastSequence++
	current.unfinished = append(current.unfinished, current.lastSequence)
	header.ClientId, header.Sequence = s.client.id, current.lastSequence
	header.LowestUnfinishedSequence, header.ObservedIndex = current.unfinished[0], current.observedIndex
	return true
}

// endSequence states that the mutation with this sequence will not be sent again.
func (s *fileSystemState) endSequence(partitionID, sequence uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.getSession(partitionID)
	if index, found := slices.BinarySearch(current.unfinished, sequence); found {
		current.unfinished = slices.Delete(current.unfinished, index, index+1)
	}
}

// observeResponse records the applied index and the route version that a response shows.
func (s *fileSystemState) observeResponse(partitionID uint64, address string, response *pb.Response) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.getSession(partitionID)
	current.observedIndex = max(current.observedIndex, response.AppliedIndex)
	if response.RouteVersion != 0 && response.RouteVersion >= s.announcedVersion.Load() {
		s.refresh.announcer = address
		s.announcedVersion.Store(response.RouteVersion)
	}
}
