package mount

import (
	"context"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// The kernel checks permissions against the attributes that it has stored. It stores no reply whose request began before
// it handled a write, a notification or another reply. So a GETATTR that finds new permissions waits until the kernel has
// stored the reply to a later one, which a child process sends. See journal/bugs/permission-check-uses-former-mode.md.

// permissionRefreshTimeout bounds the wait for that process, whose path may need a lock that the caller holds.
const permissionRefreshTimeout = 5 * time.Second

// refreshPollInterval separates the checks of whether that process waits for a lock.
const refreshPollInterval = 10 * time.Millisecond

type permissions struct {
	mode, uid, gid uint32
	aclID          uint64
}

func getPermissions(attributes *nodeAttributes) permissions {
	return permissions{attributes.Mode, attributes.UID, attributes.GID, attributes.ACLID}
}

// permissionState tracks the permissions that the kernel has for a directory or an open file.
type permissionState struct {
	mutex  sync.Mutex
	latest permissions
	// changeCount counts the changes of latest, and storedCount is its value at the start of the last refresh.
	changeCount, storedCount uint64
	// refreshEnded is nil unless the process refreshID makes a refresh.
	refreshEnded chan struct{}
	refreshID    uint32
}

// recordReply returns changeCount. isStored is set for a reply that the kernel never drops.
func (s *permissionState) recordReply(attributes *nodeAttributes, isStored bool) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.latest != getPermissions(attributes) && s.latest != (permissions{}) {
		s.changeCount++
	}
	if s.latest = getPermissions(attributes); isStored {
		s.storedCount = s.changeCount
	}
	return s.changeCount
}

// waitForRefresh precedes a reply or a notification after which the kernel would drop the reply to a GETATTR. It does not
// wait if c is a request of the refresh itself.
func (s *permissionState) waitForRefresh(c call) (isRefresh bool) {
	s.mutex.Lock()
	ended := s.refreshEnded
	isRefresh = ended != nil && s.refreshID == c.threadID && c.threadID != 0
	s.mutex.Unlock()
	if ended != nil && !isRefresh {
		select {
		case <-ended:
		case <-c.ctx.Done():
		}
	}
	return isRefresh
}

// waitForDirectoryRefresh is waitForRefresh for the GETATTR of a directory. It also returns true, without the end of the refresh,
// if that waits for a lock which the thread of c may hold. The servers check the permissions of that mutation again.
func (s *permissionState) waitForDirectoryRefresh(c call) (isFinal bool) {
	s.mutex.Lock()
	ended := s.refreshEnded
	s.mutex.Unlock()
	if ended == nil {
		return false
	}
	if !c.mayHoldDirectoryLock() {
		return s.waitForRefresh(c)
	}
	for blockedCount := 0; blockedCount < 2; {
		select {
		case <-ended:
			return false
		case <-c.ctx.Done():
			return false
		case <-time.After(refreshPollInterval):
		}
		s.mutex.Lock()
		processID := s.refreshID
		s.mutex.Unlock()
		if blockedCount++; !isWaitingForKernelLock(processID) {
			blockedCount = 0
		}
	}
	return true
}

// mayHoldDirectoryLock reports whether the GETATTR of a directory follows the path walks of a call that changes a name.
func (c call) mayHoldDirectoryLock() bool {
	if p := c.thread.plan; p != nil && p.check != checkUnknown {
		return p.check == checkParent
	}
	current, _ := c.readSystemCall()
	return current.kind == callRename || current.kind == callUnlink || current.kind == callCreate || current.kind == callLink
}

// isWaitingForKernelLock reports whether a thread sleeps uninterruptibly, other than for a reply of FUSE.
func isWaitingForKernelLock(threadID uint32) bool {
	fields := readStatFields(threadID)
	return len(fields) > 0 && fields[0] == "D" && readWaitChannel(threadID) != "request_wait_answer"
}

// startRefresh starts a refresh unless one is running or has started after changeCount changes. It reports whether
// the end of the current refresh, if any, ensures that the kernel has stored those changes.
func (f *fileSystem) startRefresh(s *permissionState, changeCount, nodeID uint64, findPath func() string) (isSufficient bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.storedCount >= changeCount || s.refreshEnded != nil {
		return s.storedCount >= changeCount
	}
	path, ended := findPath(), make(chan struct{})
	s.storedCount, s.refreshEnded = s.changeCount, ended
	endRefresh := sync.OnceFunc(func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		f.refreshProcesses.remove(uint64(s.refreshID))
		s.refreshEnded, s.refreshID = nil, 0
		close(ended)
	})
	go func() {
		defer time.AfterFunc(permissionRefreshTimeout, endRefresh).Stop()
		runRefreshProcess(path, func(processID uint32) bool {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if s.refreshEnded == ended {
				s.refreshID = processID
				f.refreshProcesses.put(uint64(processID), nodeID)
			}
			return s.refreshEnded == ended
		})
		endRefresh()
	}()
	return true
}

// getPermissionState returns nil for a file that is not open. Each check of that follows a lookup, and no write overlaps it.
func (f *fileSystem) getPermissionState(nodeID uint64) *permissionState {
	if nodeID == fuse.FUSE_ROOT_ID {
		return &f.rootPermissions
	}
	if state := f.nodes.getPermissionState(nodeID); state != nil {
		return state
	}
	if file := f.files.find(nodeID); file != nil {
		return &file.permissions
	}
	return nil
}

// storePermissions precedes the reply to a GETATTR. Afterwards the kernel has the permissions of attributes, or later ones.
func (f *fileSystem) storePermissions(c call, attributes *nodeAttributes) error {
	state, lookup := f.getPermissionState(c.nodeID), &c.thread.lookup
	// Of two consecutive replies to one thread, only the first can be dropped for an older one.
	if state == nil || attributes.IsDirectory() && c.threadID != 0 && lookup.node.id == c.nodeID && !lookup.isHandled &&
		getPermissions(&lookup.attributes) == getPermissions(attributes) {
		return nil
	}
	changeCount, wait := state.recordReply(attributes, false), (*permissionState).waitForRefresh
	if attributes.IsDirectory() {
		wait = (*permissionState).waitForDirectoryRefresh
	}
	for c.ctx.Err() == nil {
		isSufficient := f.startRefresh(state, changeCount, c.nodeID, func() string { return f.findNodePath(c, attributes) })
		if wait(state, c) || isSufficient {
			break
		}
	}
	return c.ctx.Err()
}

// storeLinkCount follows the removal of one of several names of a file that is written here.
// A write may have made the kernel drop the count of the lookup, so that it now counts no link. See claimTable.
func (f *fileSystem) storeLinkCount(file *openFile) {
	state := &file.permissions
	state.mutex.Lock()
	state.changeCount++
	changeCount := state.changeCount
	state.mutex.Unlock()
	f.startRefresh(state, changeCount, file.number, func() string { return f.getPrivatePath(file.number) })
}

// waitForLinkCount precedes the reply to the lookup of a file, if that may be the source of link(2). An unknown call may hold
// the lock that the process of storeLinkCount needs.
func (f *fileSystem) waitForLinkCount(c call, number uint64) {
	file := f.files.find(number)
	if file == nil || !file.hadWriter.Load() {
		return
	}
	current, err := c.readSystemCall()
	if err != nil {
		var cancel context.CancelFunc
		c.ctx, cancel = context.WithTimeout(c.ctx, claimDuration)
		defer cancel()
	}
	if err != nil || current.kind == callLink {
		file.permissions.waitForRefresh(c)
	}
}
