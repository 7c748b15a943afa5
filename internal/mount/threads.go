package mount

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// retryDuration is how long a lookup of the kernel's retry keeps its inode alive.
	retryDuration = time.Second
	// maxRetryLookups ends a retry for a thread whose calls all fail in a lookup, since the mount does not see their end.
	maxRetryLookups = 256
	// anonymousStepCount is prime, since the node ids of different partitions can differ only in their high bits.
	anonymousStepCount = 16381
)

// lastLookup is the latest lookup of a thread, until a request uses it. Its number is zero for an absent name.
type lastLookup struct {
	// parent is an inode number, and parentID its node id.
	parent, parentID uint64
	name             string
	number           uint64
	node             nodeReply
	attributes       nodeAttributes
	requestedAt      time.Time
	// nameChangeTime is that of the inode while it had the name, or zero. attributes can be from a later read.
	nameChangeTime int64
	// commitCount is fileTable.commitCount before the attributes were read.
	commitCount uint64
	// isRetry is set if the lookup may be part of the kernel's only retry. systemCall is then its system call, or
	// zero if that is not known.
	isRetry    bool
	systemCall systemCall
	// wasJustFound is set if an earlier lookup has found the name, and the thread has made no other request since.
	wasJustFound bool
	// isPending is set if only the mode, owner and group of attributes are current.
	isPending bool
	// isHandled is set once the thread has made a later request.
	isHandled bool
	// linkTarget is set if the retry has found a symbolic link. A late FORGET can remove it from fileSystem.linkTargets.
	linkTarget string
	// isOpened is set if the retry has opened the file.
	isOpened bool
	// isGranted is set if the reply has a grant.
	isGranted bool
}

func (l *lastLookup) getStep() walkStep {
	return walkStep{l.parent, l.parentID, l.name, l.number, l.node.id, l.attributes.Mode, l.node.isNew}
}

type threadState struct {
	threadID uint32
	lookup   lastLookup
	// steps holds the latest lookups since a request that ended a system call.
	steps []walkStep
	// isWalking is set by the first request since then.
	isWalking        bool
	staleAt          time.Time
	retryLookupCount int
	// staleNodeID is the node of the request at staleAt.
	staleNodeID uint64
	// claimedNumber is the file of the thread's nameClaim, or zero.
	claimedNumber uint64
	moved         movedDirectory
	plan          *plan
	call          startedCall
	// isPending is lastLookup.isPending for the reply to the current GETATTR.
	isPending bool
}

// isRetrying reports whether no system call has ended since an ESTALE. It has no timeout, because the thread or
// this process can be paused for any time before the kernel's retry.
func (s *threadState) isRetrying() bool {
	return !s.staleAt.IsZero() && s.retryLookupCount < maxRetryLookups
}

// getOtherStep returns the latest lookup of another name than that of lookup. The kernel looks a name up twice if the
// first reply differs from its dentry.
func (s *threadState) getOtherStep(lookup *lastLookup) walkStep {
	for _, step := range slices.Backward(s.steps) {
		if step.parent != lookup.parent || step.name != lookup.name {
			return step
		}
	}
	return walkStep{}
}

// threadTable connects the requests of one system call. It keeps the state of a thread for as long as that exists.
type threadTable struct {
	slots [threadSlotCount]struct {
		mutex  sync.Mutex
		states []*threadState
	}
	claims claimTable
	// anonymousSteps holds the latest lookups of thread id 0, by a hash of the parent and the name. All threads of
	// other PID namespaces have that id, so its state mixes their system calls.
	anonymousSteps [anonymousStepCount]atomic.Pointer[walkStep]
}

func (t *threadTable) getAnonymousSlot(parentID uint64, name string) *atomic.Pointer[walkStep] {
	return &t.anonymousSteps[(parentID^xxhash.Sum64String(name))%anonymousStepCount]
}

// findNode returns the node that the system call of c has found under a name, or zero.
func (t *threadTable) findNode(c call, parentID uint64, name string) uint64 {
	steps := c.thread.steps
	if step := t.getAnonymousSlot(parentID, name).Load(); c.threadID == 0 && step != nil {
		steps = append(steps, *step)
	}
	for _, step := range slices.Backward(steps) {
		if step.parentID == parentID && step.name == name {
			return step.nodeID
		}
	}
	return 0
}

// update calls action with the state of a thread locked.
func (t *threadTable) update(threadID uint32, action func(*threadState)) {
	slot := &t.slots[threadID%threadSlotCount]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	index := slices.IndexFunc(slot.states, func(state *threadState) bool { return state.threadID == threadID })
	if index < 0 {
		slot.states = slices.DeleteFunc(slot.states, func(state *threadState) bool {
			if !hasExited(state.threadID) {
				return false
			}
			t.releaseClaim(state)
			return true
		})
		index, slot.states = len(slot.states), append(slot.states, &threadState{threadID: threadID})
	}
	action(slot.states[index])
}

// listCalls returns the calls that may be in progress, by thread id.
func (t *threadTable) listCalls() map[uint32]startedCall {
	calls := map[uint32]startedCall{}
	for index := range t.slots {
		slot := &t.slots[index]
		slot.mutex.Lock()
		for _, state := range slot.states {
			if state.call.startedAt != 0 {
				calls[state.threadID] = state.call
			}
		}
		slot.mutex.Unlock()
	}
	return calls
}

func (t *threadTable) releaseClaim(state *threadState) {
	if state.claimedNumber != 0 {
		t.claims.remove(state.claimedNumber, state.threadID)
		state.claimedNumber = 0
	}
}

// claimName replaces the claim of a thread. It ignores a directory and an absent name.
func (t *threadTable) claimName(threadID uint32, lookup *lastLookup, claim nameClaim) {
	if lookup.number == 0 || lookup.attributes.IsDirectory() {
		return
	}
	t.update(threadID, func(state *threadState) {
		t.releaseClaim(state)
		state.claimedNumber = lookup.number
		claim.threadID, claim.parent, claim.name = threadID, lookup.parent, lookup.name
		t.claims.add(lookup.number, claim)
	})
}

// beginRequest returns the state that the earlier requests of a thread have left. With endsCall it clears that
// state, which ends a retry.
func (t *threadTable) beginRequest(threadID, opcode uint32, endsCall bool) (previous threadState) {
	t.update(threadID, func(state *threadState) {
		switch {
		case state.claimedNumber == 0, opcode == opcodeUnlink, opcode == opcodeRename, opcode == opcodeRename2:
		case !endsCall && state.isWalking:
			t.claims.setRepliedAt(state.claimedNumber, threadID, time.Time{})
		default:
			t.releaseClaim(state)
		}
		if state.isWalking = true; opcode == opcodeReadlink && len(state.steps) > 0 {
			state.steps[len(state.steps)-1].nodeID = 0 // The link is not the source of a rename.
		}
		if previous = *state; threadID == 0 {
			previous.steps = slices.Clone(previous.steps) // All threads of other PID namespaces share this state.
		}
		if endsCall {
			*state = threadState{threadID: threadID, steps: state.steps[:0], claimedNumber: state.claimedNumber, call: state.call}
		} else {
			state.lookup.isHandled, state.moved = true, movedDirectory{}
		}
	})
	return previous
}

// endRequest takes the result of beginRequest.
func (t *threadTable) endRequest(previous *threadState) {
	if previous.claimedNumber != 0 {
		t.claims.setRepliedAt(previous.claimedNumber, previous.threadID, time.Now())
	}
}

// endWalk follows the GETATTR of an inode other than a directory, which no rename sends.
func (t *threadTable) endWalk(threadID uint32) {
	t.update(threadID, func(state *threadState) { state.steps = state.steps[:0] })
}

func (t *threadTable) recordLookup(threadID uint32, lookup *lastLookup) {
	if threadID == 0 {
		t.getAnonymousSlot(lookup.parentID, lookup.name).Store(new(lookup.getStep()))
	}
	t.update(threadID, func(state *threadState) {
		if len(state.steps) == maxWalkSteps {
			state.steps = slices.Delete(state.steps, 0, maxWalkSteps/2)
		}
		state.lookup, state.steps = *lookup, append(state.steps, lookup.getStep())
		if lookup.isRetry {
			state.staleAt = time.Now() // The lookup may have waited for a failover.
			state.retryLookupCount++
		} else if state.retryLookupCount > 0 {
			state.staleAt, state.retryLookupCount = time.Time{}, 0
		}
	})
}

func (t *threadTable) recordStale(threadID uint32, nodeID uint64) {
	t.update(threadID, func(state *threadState) {
		state.staleAt, state.staleNodeID, state.retryLookupCount = time.Now(), nodeID, 0
	})
}
