package mount

import (
	"slices"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/mount/lockfile"
)

// lockRecord is a lock, or the request for one. Its End is inclusive.
type lockRecord struct {
	fuse.FileLock
	number uint64
	owner  lockOwner
	// handle is the descriptor of the request. The lock ends with it at the latest.
	handle uint64
	// isProcess is set if owner is known to be a process.
	isProcess bool
	// uid is that of the caller.
	uid uint32
}

func (r lockRecord) getRange() lockfile.Range {
	if r.owner.isFlock {
		return lockfile.Range{Space: client.LockSpaceFlock, Type: int16(r.Typ)}
	}
	return lockfile.Range{Type: int16(r.Typ), Start: r.Start, End: r.End}
}

func (r lockRecord) overlaps(other lockRecord) bool {
	return r.Start <= other.End && other.Start <= r.End
}

func (r lockRecord) conflictsWith(other lockRecord) bool {
	return r.owner != other.owner && r.owner.isFlock == other.owner.isFlock && r.overlaps(other) &&
		(r.Typ == syscall.F_WRLCK || other.Typ == syscall.F_WRLCK)
}

// lockTable mirrors the locks that the lockfile.Store has granted to this mount, which knows no processes.
type lockTable struct {
	mutex sync.Mutex
	// byNumber changes under the lock of the file. Its slices are never modified.
	byNumber map[uint64][]lockRecord
	waiters  map[*fuse.LkIn]lockRecord
	// releases has the unlocks and downgrades in progress.
	releases []*lockRecord
	// publication is held exclusively while a wait is published, and shared while a lock begins to end. No holder waits for a partition.
	publication sync.RWMutex
	// published maps each *lockfile.Waiter to its lockOwner.
	published sync.Map
}

func (t *lockTable) listLocks(number uint64) []lockRecord {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byNumber[number]
}

func (t *lockTable) hasLock(number uint64, isSelected func(lockRecord) bool) bool {
	return slices.ContainsFunc(t.listLocks(number), isSelected)
}

// applyRequest replaces what the owner of request held in its range.
func (t *lockTable) applyRequest(request lockRecord) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var locks []lockRecord
	for _, held := range t.byNumber[request.number] {
		isMergeable := held.Typ == request.Typ && held.handle == request.handle && held.Start <= request.End+1 && request.Start <= held.End+1
		switch {
		case held.owner == request.owner && isMergeable:
			request.Start, request.End = min(request.Start, held.Start), max(request.End, held.End)
		case held.owner != request.owner || !held.overlaps(request):
			locks = append(locks, held)
		default:
			for held.Start, held.End = range lockfile.SubtractRange(held.Start, held.End, request.Start, request.End) {
				locks = append(locks, held)
			}
		}
	}
	if request.Typ != syscall.F_UNLCK {
		locks = append(locks, request)
	}
	t.storeLocks(request.number, locks)
}

// removeLocks returns the selected locks of an inode, which it removes.
func (t *lockTable) removeLocks(number uint64, isSelected func(lockRecord) bool) (removed []lockRecord) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var kept []lockRecord
	for _, held := range t.byNumber[number] {
		if isSelected(held) {
			removed = append(removed, held)
		} else {
			kept = append(kept, held)
		}
	}
	t.storeLocks(number, kept)
	return removed
}

func (t *lockTable) storeLocks(number uint64, locks []lockRecord) {
	if t.byNumber == nil {
		t.byNumber = map[uint64][]lockRecord{}
	}
	if t.byNumber[number] = locks; len(locks) == 0 {
		delete(t.byNumber, number)
	}
}

// findProcessID returns the process that holds lock, a conflict of request, or zero if it is not a process on this mount.
func (t *lockTable) findProcessID(request lockRecord, lock fuse.FileLock) uint32 {
	for _, held := range t.listLocks(request.number) {
		if held.conflictsWith(request) && !held.owner.isDescription && held.Typ == lock.Typ && lock.Start <= held.Start && held.End <= lock.End {
			return held.Pid
		}
	}
	return 0
}

// addWaiter records that request has met a conflict, and reports whether its wait would be a deadlock among the
// processes of this mount. The caller must call removeWaiter.
func (t *lockTable) addWaiter(in *fuse.LkIn, request lockRecord) (isDeadlock bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.waitsFor(request, request.owner, map[lockOwner]bool{}) {
		delete(t.waiters, in) // Only one process of a cycle fails.
		return true
	}
	if t.waiters == nil {
		t.waiters = map[*fuse.LkIn]lockRecord{}
	}
	t.waiters[in] = request
	return false
}

func (t *lockTable) removeWaiter(in *fuse.LkIn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.waiters, in)
}

// waitsFor reports whether request waits for a lock of target, directly or through owners that are not in visited.
func (t *lockTable) waitsFor(request lockRecord, target lockOwner, visited map[lockOwner]bool) bool {
	for _, held := range t.byNumber[request.number] {
		if !held.conflictsWith(request) || visited[held.owner] {
			continue
		}
		if held.owner == target {
			return true
		}
		visited[held.owner] = true
		for _, waiter := range t.waiters {
			if waiter.owner == held.owner && t.waitsFor(waiter, target, visited) {
				return true
			}
		}
	}
	return false
}
