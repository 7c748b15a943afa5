package mount

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/internal/mount/lockfile"
)

// A process that holds locks and waits for another publishes both in the lockfile.Store. See journal/bugs/no-deadlock-detection.md.

// The delay between two searches for a deadlock is half the age of the wait, within these bounds.
const minDeadlockInterval, maxDeadlockInterval = time.Second, 30 * time.Second

// publishedLock is a lockRecord of a process.
type publishedLock struct {
	fuse.FileLock
	// Owner is unique among mounts, since the kernel encrypts it with a random key.
	Inode, Owner uint64
}

func (l publishedLock) getRecord() lockRecord {
	return lockRecord{FileLock: l.FileLock, owner: lockOwner{id: l.Owner}}
}

type publishedWait struct {
	Request publishedLock
	Held    []publishedLock
}

func (w publishedWait) waitsFor(other publishedWait) bool {
	return slices.ContainsFunc(other.Held, func(held publishedLock) bool {
		return held.Inode == w.Request.Inode && held.getRecord().conflictsWith(w.Request.getRecord())
	})
}

// encodeWait returns nil unless in is a waiter whose process holds a lock.
func (t *lockTable) encodeWait(in *fuse.LkIn) []byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	request, found := t.waiters[in]
	if !found {
		return nil
	}
	wait := publishedWait{Request: publishedLock{request.FileLock, request.number, request.owner.id}}
	for _, number := range slices.Sorted(maps.Keys(t.byNumber)) {
		for _, held := range t.byNumber[number] {
			if held.owner == request.owner && !t.isBeingReleased(held) {
				wait.Held = append(wait.Held, publishedLock{held.FileLock, number, held.owner.id})
			}
		}
	}
	if len(wait.Held) == 0 {
		return nil
	}
	record, _ := json.Marshal(wait) // It has only integers.
	return record
}

// beginRelease precedes an unlock or a downgrade. Until end is called, no published wait has the locks that request overlaps.
func (t *lockTable) beginRelease(request *lockRecord) (end func()) {
	t.publication.RLock()
	defer t.publication.RUnlock()
	t.withdrawWaits(request.owner)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.releases = append(t.releases, request)
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.releases = slices.DeleteFunc(t.releases, func(other *lockRecord) bool { return other == request })
	}
}

// isBeingReleased requires mutex.
func (t *lockTable) isBeingReleased(held lockRecord) bool {
	return slices.ContainsFunc(t.releases, func(request *lockRecord) bool {
		return request.number == held.number && request.owner == held.owner && request.overlaps(held)
	})
}

// withdrawWaits precedes the end of a lock of owner, which another of its threads can cause. It needs publication.
func (t *lockTable) withdrawWaits(owner lockOwner) {
	t.published.Range(func(waiter, publisher any) bool {
		if publisher == owner {
			t.withdrawWait(waiter.(*lockfile.Waiter))
		}
		return true
	})
}

func (t *lockTable) withdrawWait(waiter *lockfile.Waiter) {
	waiter.Remove()
	t.published.Delete(waiter)
}

// deadlockDetector finds the deadlocks of one blocking request with the processes of other mounts.
type deadlockDetector struct {
	// searchedAge is the age of the wait at the last search.
	searchedAge time.Duration
	// isFound is the result of the last search that has ended.
	isFound atomic.Bool
	// mutex is held by a search, which a stalled storage can make outlast its request. It guards the fields below.
	mutex     sync.Mutex
	isStopped bool
	record    []byte
	waiter    *lockfile.Waiter
	previous  map[string][]byte
}

func (d *deadlockDetector) publishWait(f *fileSystem, in *fuse.LkIn, owner lockOwner) {
	f.locks.publication.Lock()
	defer f.locks.publication.Unlock()
	record := f.locks.encodeWait(in)
	if _, isPublished := f.locks.published.Load(d.waiter); isPublished && bytes.Equal(record, d.record) {
		return
	}
	f.locks.withdrawWait(d.waiter)
	if d.record, d.waiter = record, nil; record != nil {
		if d.waiter, _ = f.lockStore.PublishWaiter(record); d.waiter != nil { // The next search repeats a failure.
			f.locks.published.Store(d.waiter, owner)
		}
	}
}

// isDeadlocked follows each refused attempt. The caller must call stop afterwards.
func (d *deadlockDetector) isDeadlocked(f *fileSystem, in *fuse.LkIn, age time.Duration) bool {
	if age-d.searchedAge < min(max(d.searchedAge/2, minDeadlockInterval), maxDeadlockInterval) {
		return d.isFound.Load()
	}
	d.searchedAge = age
	owner := lockOwner{id: in.Owner}
	waitBriefly(func() {
		if d.mutex.TryLock() {
			defer d.mutex.Unlock()
			d.isFound.Store(!d.isStopped && d.findCycle(f, in, owner))
		}
	})
	return d.isFound.Load()
}

// stop withdraws the record of the wait.
func (d *deadlockDetector) stop(f *fileSystem) {
	if d.searchedAge > 0 {
		waitBriefly(func() {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.isStopped = true
			f.locks.withdrawWait(d.waiter)
		})
	}
}

// findCycle uses in only as a key, since its request may have ended.
func (d *deadlockDetector) findCycle(f *fileSystem, in *fuse.LkIn, owner lockOwner) bool {
	d.publishWait(f, in, owner)
	if d.waiter == nil {
		return false
	}
	// The records of two consecutive listings all existed at one instant.
	ctx, cancel := f.newHintContext()
	defer cancel()
	records, waits := f.lockStore.ListWaiters(ctx), map[string]publishedWait{}
	for id, record := range records {
		var wait publishedWait
		// Only the highest ID of a cycle fails.
		if id <= d.waiter.ID && d.previous[id] != nil && json.Unmarshal(record, &wait) == nil {
			waits[id] = wait
		}
	}
	d.previous = records
	return hasCycle(waits, d.waiter.ID)
}

// hasCycle reports whether the wait with id depends on its own process. It deletes from waits.
func hasCycle(waits map[string]publishedWait, id string) bool {
	own := waits[id]
	for queue := []publishedWait{own}; len(queue) > 0; queue = queue[1:] {
		if queue[0].waitsFor(own) {
			return true
		}
		for id, other := range waits {
			if queue[0].waitsFor(other) {
				queue = append(queue, other)
				delete(waits, id)
			}
		}
	}
	return false
}
