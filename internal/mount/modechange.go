package mount

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
)

// The kernel checks permissions against the attributes that it has stored. It stores no reply whose request began before
// it handled a write, a notification or another reply. See journal/bug-permission-check-uses-former-mode.md.

const (
	// replyDelay is the usual bound on the time until the kernel has handled a reply.
	replyDelay = 2 * time.Millisecond
	// checkTimeout bounds the wait for the GETATTR after a LOOKUP, which some system calls omit.
	checkTimeout = 250 * time.Millisecond
	// maxCheckAttempts bounds such waits for one change of the permissions.
	maxCheckAttempts = 3
)

type permissions struct{ mode, uid, gid uint32 }

func getPermissions(attributes *client.Attributes) permissions {
	return permissions{attributes.Mode, attributes.UID, attributes.GID}
}

// permissionCheck is a system call that has looked up an open file with new permissions.
type permissionCheck struct {
	threadID uint32
	timer    *time.Timer
	ended    chan struct{}
}

// permissionState holds back the writes and notifications of an open file while the kernel learns its new permissions.
type permissionState struct {
	check atomic.Pointer[permissionCheck]
	// lastThreadID is the last thread that has passed waitForCheck.
	lastThreadID atomic.Uint32

	mutex             sync.Mutex
	latest            permissions
	remainingAttempts int
}

// recordStored follows a reply that the kernel has stored.
func (s *permissionState) recordStored(attributes *client.Attributes) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.latest, s.remainingAttempts = getPermissions(attributes), 0
}

// recordOpen follows the kernel's check for an open. Before the first, no write can have disturbed it.
func (s *permissionState) recordOpen(attributes *client.Attributes) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.latest == (permissions{}) {
		s.latest = getPermissions(attributes)
	}
}

func (s *permissionState) needsCheck(c call, attributes *client.Attributes) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := getPermissions(attributes); s.latest != current && s.latest != (permissions{}) {
		s.latest, s.remainingAttempts = current, maxCheckAttempts
	}
	if s.remainingAttempts == 0 {
		return false
	}
	if current, _ := c.readSystemCall(); current.kind != callWalk && current.kind != callOther {
		return false
	}
	s.remainingAttempts--
	return true
}

// waitForCheck precedes a reply or a notification after which the kernel would drop the reply to a GETATTR.
func (s *permissionState) waitForCheck(c call) {
	if check := s.check.Load(); check != nil {
		select {
		case <-check.ended:
		case <-c.ctx.Done():
		}
	}
}

// waitToWrite is waitForCheck for the reply to a write.
func (s *permissionState) waitToWrite(c call) {
	s.lastThreadID.Store(c.threadID)
	s.waitForCheck(c)
}

// beginCheck precedes the reply to a LOOKUP.
func (s *permissionState) beginCheck(c call, attributes *client.Attributes) {
	s.waitForCheck(c)
	if !s.needsCheck(c, attributes) {
		return
	}
	check := &permissionCheck{threadID: c.threadID, ended: make(chan struct{})}
	check.timer = time.AfterFunc(checkTimeout, func() { s.endCheck(check) })
	if !s.check.CompareAndSwap(nil, check) {
		s.waitForCheck(c)
		return
	}
	time.Sleep(replyDelay)
	waitUntilScheduled(s.lastThreadID.Load(), check.ended)
}

// continueCheck returns nil unless the GETATTR of c belongs to a check. The caller must then call the result before its reply.
func (s *permissionState) continueCheck(c call) func(attributes *client.Attributes, err error) {
	check := s.check.Load()
	if check == nil || check.threadID != c.threadID || !check.timer.Stop() {
		s.waitForCheck(c)
		return nil
	}
	return func(attributes *client.Attributes, err error) {
		if err == nil {
			s.recordStored(attributes)
		}
		time.AfterFunc(replyDelay, func() {
			expired := make(chan struct{})
			defer time.AfterFunc(checkTimeout, func() { close(expired) }).Stop()
			waitUntilScheduled(check.threadID, expired)
			s.endCheck(check)
		})
	}
}

// recordChange precedes the reply to a SETATTR, which the kernel always stores.
func (s *permissionState) recordChange(c call, attributes *client.Attributes) {
	s.recordStored(attributes)
	if check := s.check.Load(); check != nil && check.threadID == c.threadID && check.timer.Stop() {
		s.endCheck(check)
	}
}

func (s *permissionState) endCheck(check *permissionCheck) {
	close(check.ended)
	s.check.CompareAndSwap(check, nil)
}

// directoryReply describes the replies to the GETATTR requests of one directory.
type directoryReply struct {
	mutex                sync.Mutex
	nodeID               uint64
	latest               permissions
	repliedAt, changedAt time.Time
}

// directoryReplyTable has a prime size, since the node ids of different partitions can differ only in their high bits.
type directoryReplyTable [1021]directoryReply

// delayReply holds back a reply whose request may have begun before the kernel stored one with former permissions, so
// that the reply to a later request corrects those first.
func (t *directoryReplyTable) delayReply(nodeID uint64, attributes *client.Attributes, requestedAt time.Time) {
	const overlapDuration, correctionDelay = 3 * replyDelay, 10 * replyDelay
	slot, now := &t[nodeID%uint64(len(t))], time.Now()
	slot.mutex.Lock()
	if slot.nodeID == nodeID && slot.latest != getPermissions(attributes) {
		slot.changedAt = slot.repliedAt
	}
	slot.nodeID, slot.latest, slot.repliedAt = nodeID, getPermissions(attributes), now
	age := max(0, requestedAt.Sub(slot.changedAt))
	slot.mutex.Unlock()
	if age < overlapDuration {
		time.Sleep(correctionDelay - 3*age)
	}
}
