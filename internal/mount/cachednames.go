package mount

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// With cacheTimeout, an OPEN, a LINK or a truncation names only an inode, which the kernel may have reached through a name that
// another client has moved. So the mount verifies every cached name of that inode. See journal/mount-cached-names.md.

// maxCachedNames bounds the reads of one verification. The kernel caches no further name of a file.
const maxCachedNames = 8

// maxWalkDelay is how long a caller without a thread id may take from the use of a cached name to its request.
const maxWalkDelay = 10 * time.Millisecond

type nameKey struct {
	parentID uint64
	name     string
}

// cachedName is a dentry that the kernel may use without a lookup. Its node is not a directory.
type cachedName struct {
	nameKey
	nodeID uint64
	// changeTime is that of the inode while it had the name. Every move or removal of a name changes it.
	changeTime int64
	// expiresAt is when the last path walk through the dentry has sent its request.
	expiresAt time.Time
	// isStale is set once the name is known to have left the inode.
	isStale bool
	// refusedAt is when that has first failed a caller without a thread id.
	refusedAt time.Time
}

// cachedNameTable keeps a name in byNodeID after another node has replaced it in byKey, since a walk may still have the former.
type cachedNameTable struct {
	mutex    sync.Mutex
	byKey    map[nameKey]*cachedName
	byNodeID map[uint64][]*cachedName
	// uncachedUntil has the names that the retry of a caller without a thread id may be resolving. It must meet no second stale one.
	uncachedUntil map[nameKey]time.Time
}

// record precedes a reply with a timeout. It returns false if the kernel must not cache the name.
func (t *cachedNameTable) record(key nameKey, nodeID uint64, changeTime int64, timeout time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byKey == nil {
		t.byKey, t.byNodeID = map[nameKey]*cachedName{}, map[uint64][]*cachedName{}
	}
	now := time.Now()
	if now.Before(t.uncachedUntil[key]) {
		delete(t.byKey, key)
		return false
	}
	t.removeNames(nodeID, func(known *cachedName) bool { return now.After(known.expiresAt) })
	known := t.byKey[key]
	if known == nil || known.nodeID != nodeID || known.isStale {
		if delete(t.byKey, key); len(t.byNodeID[nodeID]) >= maxCachedNames {
			return false
		}
		key.name = strings.Clone(key.name) // A listed name shares its memory with the whole page.
		known = &cachedName{nameKey: key, nodeID: nodeID}
		t.byKey[key], t.byNodeID[nodeID] = known, append(t.byNodeID[nodeID], known)
	}
	if expiresAt := now.Add(timeout).Add(maxReplyDelay); expiresAt.After(known.expiresAt) {
		known.expiresAt = expiresAt
	}
	known.changeTime = changeTime
	return true
}

// suspendCaching makes record refuse key for maxReplyDelay.
func (t *cachedNameTable) suspendCaching(key nameKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.uncachedUntil == nil {
		t.uncachedUntil = map[nameKey]time.Time{}
	}
	now := time.Now()
	maps.DeleteFunc(t.uncachedUntil, func(_ nameKey, end time.Time) bool { return now.After(end) })
	t.uncachedUntil[key] = now.Add(maxReplyDelay)
}

func (t *cachedNameTable) isSuspended(key nameKey) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Now().Before(t.uncachedUntil[key])
}

// removeNames requires the mutex.
func (t *cachedNameTable) removeNames(nodeID uint64, matches func(*cachedName) bool) {
	remaining := slices.DeleteFunc(t.byNodeID[nodeID], func(known *cachedName) bool {
		isRemoved := matches(known)
		if isRemoved && t.byKey[known.nameKey] == known {
			delete(t.byKey, known.nameKey)
		}
		return isRemoved
	})
	if len(remaining) == 0 {
		delete(t.byNodeID, nodeID)
	} else {
		t.byNodeID[nodeID] = remaining
	}
}

func (t *cachedNameTable) forgetNode(nodeID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeNames(nodeID, func(*cachedName) bool { return true })
}

// recordUnlink notes that the kernel discards a dentry by itself.
func (t *cachedNameTable) recordUnlink(key nameKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if removed := t.byKey[key]; removed != nil {
		t.removeNames(removed.nodeID, func(known *cachedName) bool { return known == removed })
	}
}

// recordRename notes that the kernel moves a dentry, which keeps its timeout.
func (t *cachedNameTable) recordRename(source, target nameKey, isExchange bool) {
	if !isExchange && source != target {
		t.recordUnlink(target)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	moved := [...]*cachedName{t.byKey[source], t.byKey[target]}
	for index, key := range [...]nameKey{target, source} {
		if delete(t.byKey, key); moved[index] != nil {
			moved[index].nameKey, moved[index].changeTime, t.byKey[key] = key, 0, moved[index]
		}
	}
}

// findNodeID returns the node of the latest reply for key, or zero.
func (t *cachedNameTable) findNodeID(key nameKey) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if known := t.byKey[key]; known != nil {
		return known.nodeID
	}
	return 0
}

// listUnverified returns copies of the names of a node that it may not have had at changeTime. For zero, those are all.
func (t *cachedNameTable) listUnverified(nodeID uint64, changeTime int64) (names []cachedName) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, known := range t.byNodeID[nodeID] {
		if (known.isStale || known.changeTime != changeTime || changeTime == 0) && time.Now().Before(known.expiresAt) {
			names = append(names, *known)
		}
	}
	return names
}

// updateName calls change for the entries of a result of listUnverified.
func (t *cachedNameTable) updateName(name *cachedName, change func(*cachedName)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, known := range t.byNodeID[name.nodeID] {
		if known.nameKey == name.nameKey {
			change(known)
		}
	}
}

// isRetryOf reports whether ESTALE for the inode number would reach the program. No request ends a retry that has failed in
// another lookup, and a path through /proc has no lookup.
func (c call) isRetryOf(number uint64) bool {
	return c.threadID != 0 && c.thread.isRetrying() && (c.thread.lookup.number == number || c.thread.retryLookupCount == 0 && c.thread.staleNodeID == number)
}

// checkCachedNames fails with errCacheOutdated if the kernel may have reached nodeID through a name that the inode has lost. The
// caller must skip it in a retry. changeTime is that of the inode during c, or zero.
func (f *fileSystem) checkCachedNames(c call, nodeID uint64, changeTime int64) (result error) {
	for _, name := range f.cachedNames.listUnverified(nodeID, changeTime) {
		if !name.isStale {
			hasName, err := f.verifyCachedName(c, &name, changeTime)
			if err != nil {
				return err
			} else if hasName {
				continue
			}
		}
		if c.threadID == 0 {
			if name.refusedAt.IsZero() {
				f.drainWalks(&name)
			} else if c.startedAt.After(name.refusedAt) {
				continue
			}
		}
		result = errCacheOutdated
	}
	return result
}

// drainWalks delays the refusal of callers without a thread id until every walk through a stale name has sent its request. A request
// after that refusal is then a retry, which cannot be recognized otherwise, or has used another name.
func (f *fileSystem) drainWalks(name *cachedName) {
	waitBriefly(func() { f.loop.expireEntry(name.nameKey) })
	time.Sleep(maxWalkDelay)
	f.cachedNames.updateName(name, func(known *cachedName) {
		if known.isStale && known.refusedAt.IsZero() {
			known.refusedAt = time.Now()
		}
	})
}

// verifyCachedName makes the kernel look a stale name up again.
func (f *fileSystem) verifyCachedName(c call, name *cachedName, changeTime int64) (hasName bool, err error) {
	var number uint64
	if parent := f.nodes.getNumber(name.parentID); parent != 0 {
		entry, err := f.root.LookupAt(c.ctx, parent, name.name)
		if number = entry.Inode; ignoreStale(err) != nil && !errors.Is(err, syscall.ENOENT) {
			return false, err
		}
	}
	hasName = number == name.nodeID
	f.cachedNames.updateName(name, func(known *cachedName) {
		if known.isStale = known.isStale || !hasName; changeTime != 0 {
			known.changeTime = changeTime
		}
	})
	if !hasName {
		if c.threadID == 0 {
			f.cachedNames.suspendCaching(name.nameKey)
		}
		go func() { // The notification waits for the lock of the parent, which the caller of c may hold.
			f.loop.expireEntry(name.nameKey)
			f.cachedNames.updateName(name, func(known *cachedName) {
				if known.isStale {
					known.expiresAt = time.Now().Add(maxReplyDelay)
				}
			})
		}()
	}
	return hasName, nil
}

// expireEntry ends the timeout of a dentry. Before Linux 6.2 the kernel discards it instead, as after a lookup.
func (l *requestLoop) expireEntry(key nameKey) {
	const expireOnly = 1
	var message struct {
		fuse.OutHeader
		fuse.NotifyInvalEntryOut
	}
	name := []byte(key.name + "\x00")
	message.OutHeader = fuse.OutHeader{Length: uint32(unsafe.Sizeof(message)) + uint32(len(name)), Status: -fuse.NOTIFY_INVAL_ENTRY}
	message.NotifyInvalEntryOut = fuse.NotifyInvalEntryOut{Parent: key.parentID, NameLen: uint32(len(key.name)), Flags: expireOnly}
	l.sendNotification(unsafe.Slice((*byte)(unsafe.Pointer(&message)), unsafe.Sizeof(message)), name)
}

// mayBeTargetOfStaleName reports whether lookup may be the target of a rename whose source is a stale cached name of the same
// file. For one node under both names, the kernel would report success without a request.
func (f *fileSystem) mayBeTargetOfStaleName(c call, lookup *lastLookup) bool {
	names := slices.DeleteFunc(f.cachedNames.listUnverified(lookup.number, lookup.attributes.ChangeTime), func(name cachedName) bool {
		return name.nameKey == nameKey{lookup.parentID, lookup.name}
	})
	if len(names) == 0 || lookup.isRetry {
		return false
	}
	current, _ := c.readSystemCall()
	if !current.isUnknown() {
		rename := current.readRename(c.threadID)
		names = slices.DeleteFunc(names, func(name cachedName) bool {
			return rename == nil || rename.source.name != name.name || rename.target.name != lookup.name
		})
	} else if _, isRefused := f.latestNames.refusedAt.get(lookup.number); isRefused {
		return false // An alias would fail the retry of an open.
	}
	return slices.ContainsFunc(names, func(name cachedName) bool {
		hasName, _ := f.verifyCachedName(c, &name, lookup.attributes.ChangeTime) // After a failure, the servers decide the rename.
		return !hasName
	})
}

// findMovedNode is findNode for a name that a rename moves. It fails with errCacheOutdated if the kernel would move a former inode.
func (f *fileSystem) findMovedNode(c call, parentID uint64, name string) (uint64, error) {
	if f.cacheTimeout == 0 {
		return f.threads.findNode(c, parentID, name), nil
	}
	key := nameKey{parentID, name}
	directoryID, fileID := f.nodes.findChild(parentID, name), f.cachedNames.findNodeID(key)
	entry, err := f.root.LookupAt(c.ctx, f.nodes.getNumber(parentID), name)
	switch {
	case err != nil: // The mutation reports any failure.
		return directoryID, nil
	case (directoryID != 0 || fileID != 0) && entry.Inode != fileID && entry.Inode != f.nodes.getNumber(directoryID) && !c.thread.isRetrying():
		return 0, errCacheOutdated
	case entry.IsDir():
		return directoryID, nil
	}
	return entry.Inode, nil
}
