package mount

import (
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
)

const (
	// retryDuration is how long after ESTALE the lookups of a thread count as the kernel's retry, and how
	// long such a lookup keeps its inode alive.
	retryDuration = time.Second
	// threadsPerSlot is the associativity of a threadTable.
	threadsPerSlot = 4
)

// lastLookup is the latest lookup of a thread, until a request uses it. Its number is zero for an absent name.
type lastLookup struct {
	parent     uint64
	name       string
	number     uint64
	nodeID     uint64
	attributes client.Attributes
	// isRetry is set if the lookup follows an ESTALE.
	isRetry bool
}

type threadState struct {
	threadID uint32
	lookup   lastLookup
	// previousNodeID is the result of the latest lookup of another name.
	previousNodeID uint64
	staleAt        time.Time
}

func (s *threadState) isRetrying() bool {
	return !s.staleAt.IsZero() && time.Since(s.staleAt) < retryDuration
}

// threadTable connects the requests of one system call. An evicted thread only loses that context.
type threadTable struct {
	slots [threadSlotCount]struct {
		mutex sync.Mutex
		// states is ordered from the most recently used.
		states [threadsPerSlot]threadState
	}
}

// update calls action with the state of a thread locked.
func (t *threadTable) update(threadID uint32, action func(*threadState)) {
	slot := &t.slots[threadID%threadSlotCount]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if states := slot.states[:]; states[0].threadID != threadID {
		state, index := threadState{threadID: threadID}, 1
		for index < len(states)-1 && states[index].threadID != threadID {
			index++
		}
		if states[index].threadID == threadID {
			state = states[index]
		}
		copy(states[1:index+1], states[:index])
		states[0] = state
	}
	action(&slot.states[0])
}

func (t *threadTable) recordLookup(threadID uint32, lookup lastLookup) {
	t.update(threadID, func(state *threadState) {
		state.previousNodeID, state.lookup = state.getOtherNodeID(&lookup), lookup
	})
}

func (s *threadState) getOtherNodeID(lookup *lastLookup) uint64 {
	if s.lookup.parent == lookup.parent && s.lookup.name == lookup.name {
		return s.previousNodeID
	}
	return s.lookup.nodeID
}

// getOtherNodeID returns the result of a thread's latest lookup of another name than that of lookup.
func (t *threadTable) getOtherNodeID(threadID uint32, lookup *lastLookup) (nodeID uint64) {
	t.update(threadID, func(state *threadState) { nodeID = state.getOtherNodeID(lookup) })
	return nodeID
}

// getLastNodeIDs returns the results of a thread's lookups of two names: in a rename, its source and target.
func (t *threadTable) getLastNodeIDs(threadID uint32) (previous, last uint64) {
	t.update(threadID, func(state *threadState) { previous, last = state.previousNodeID, state.lookup.nodeID })
	return previous, last
}

// takeLookup returns and clears the last lookup of a thread, which ends a retry. It returns the zero value
// if there is none.
func (t *threadTable) takeLookup(threadID uint32) (lookup lastLookup) {
	t.update(threadID, func(state *threadState) {
		lookup = state.lookup
		lookup.isRetry = lookup.isRetry && state.isRetrying()
		*state = threadState{threadID: threadID}
	})
	return lookup
}

func (t *threadTable) recordStale(threadID uint32) {
	t.update(threadID, func(state *threadState) { state.staleAt = time.Now() })
}

func (t *threadTable) isRetrying(threadID uint32) (isRetrying bool) {
	t.update(threadID, func(state *threadState) { isRetrying = state.isRetrying() })
	return isRetrying
}
