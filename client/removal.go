package client

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

// A server cannot tell the unlinks of an rm -r from those that preceded it, so the client groups them for the trash. A recursive
// removal lists a directory before it empties it. See journal/restore-of-one-removal.md.

const (
	// removalIdleTime is the least time between a client's last removal in a directory and a listing that starts another removal.
	removalIdleTime = 500 * time.Millisecond
	// recentGenerationSize bounds each of the two maps of a recentMap.
	recentGenerationSize = 8192
	// unknownRemovalID is the inner removal of a directory whose removal has no known start. Every other id is odd.
	unknownRemovalID = 2
)

// recentMap keeps at least the recentGenerationSize latest values, by the number of a directory or by hashDirectory.
type recentMap[Value any] struct{ current, previous map[uint64]Value }

func (m *recentMap[Value]) get(directory uint64) (value Value, found bool) {
	if value, found = m.current[directory]; !found {
		value, found = m.previous[directory]
	}
	return value, found
}

func (m *recentMap[Value]) put(directory uint64, value Value) {
	if m.current == nil || len(m.current) >= recentGenerationSize {
		m.current, m.previous = map[uint64]Value{}, m.current
	}
	m.current[directory] = value
}

func (m *recentMap[Value]) remove(directory uint64) {
	delete(m.current, directory)
	delete(m.previous, directory)
}

// removal is the series of unlinks and rmdirs that a client is making in one directory.
type removal struct {
	id, nameCount uint32
	// processID is that of its latest mutation.
	processID uint32
	// followsListing is set if it is known to be the first since a listing.
	followsListing bool
	// isListed is set by a listing after removalIdleTime, at listedAt, and isListedByRemover by one of processID.
	isListed, isListedByRemover bool
	listedAt                    time.Duration
	// startedAt includes the removals in its subdirectories.
	startedAt, lastActiveAt time.Duration
}

// isEndedFor reports whether a mutation of processID would start another removal. A remover goes on whoever else lists its directory.
func (r *removal) isEndedFor(processID uint32) bool {
	return r.isListedByRemover || r.isListed && processID != r.processID
}

// removalTable has the latest removal of each directory in which the client has recently removed a name. What it forgets makes a
// restore take more names, never fewer.
type removalTable struct {
	// isUsed spares an rmdir its lookup if the table is empty.
	isUsed   atomic.Bool
	mutex    sync.Mutex
	removals recentMap[removal]
	// listed has the directories without a removal.
	listed recentMap[struct{}]
	// depths has pb.TrashEntry.removal_depth for each directory that a process has listed, by hashDirectory.
	depths recentMap[uint32]
}

func (t *removalTable) recordDepth(directory, parent uint64, processID uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var parentDepth uint32
	if parent != directory {
		parentDepth, _ = t.depths.get(hashDirectory(parent, processID))
	}
	t.depths.put(hashDirectory(directory, processID), parentDepth+1)
}

func (t *removalTable) recordListing(directory uint64, processID uint32, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if latest, found := t.removals.get(directory); !found {
		t.isUsed.Store(true)
		t.listed.put(directory, struct{}{})
	} else if now-latest.lastActiveAt >= removalIdleTime {
		if !latest.isListed {
			latest.isListed, latest.listedAt = true, now
		}
		latest.isListedByRemover = latest.isListedByRemover || processID == latest.processID
		t.removals.put(directory, latest)
	}
}

// join adds mutation to the removal of its directory. subdirectory is the inode that an rmdir removes, or zero.
func (t *removalTable) join(mutation *pb.Mutation, subdirectory uint64, processID uint32, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	startedAt := now
	if mutation.Kind == pb.MutationKind_MUTATION_KIND_RMDIR {
		inner, found := t.removals.get(subdirectory)
		if _, isListed := t.listed.get(subdirectory); !found && !isListed {
			mutation.InnerRemovalId = unknownRemovalID
		} else if found && !inner.isEndedFor(processID) {
			if mutation.InnerRemovalId, mutation.InnerRemovalCount, startedAt = inner.id, inner.nameCount, inner.startedAt; !inner.followsListing {
				mutation.InnerRemovalId, mutation.InnerRemovalCount = unknownRemovalID, 0
			}
		}
	}
	// A listing while the subdirectory was being emptied is that of another program.
	outer, found := t.removals.get(mutation.Inode)
	if !found || outer.isEndedFor(processID) && outer.listedAt <= startedAt {
		_, isListed := t.listed.get(mutation.Inode)
		outer = removal{id: rand.Uint32() | 1, startedAt: startedAt, followsListing: found || isListed}
		t.listed.remove(mutation.Inode)
	}
	outer.processID, outer.lastActiveAt, outer.isListed, outer.isListedByRemover, mutation.RemovalId = processID, now, false, false, outer.id
	t.removals.put(mutation.Inode, outer)
	key := hashDirectory(mutation.Inode, processID)
	if mutation.RemovalDepth, found = t.depths.get(key); found {
		t.depths.put(key, mutation.RemovalDepth)
	}
	t.isUsed.Store(true)
}

// recordUndescribed is for a mutation whose trash entry gets no removal, as below cluster version 4. The removal in progress
// then has no known start.
func (t *removalTable) recordUndescribed(directory uint64, processID uint32, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removals.put(directory, removal{id: rand.Uint32() | 1, processID: processID, startedAt: now, lastActiveAt: now})
	t.listed.remove(directory)
}

// recordSuccess follows a mutation that has joined a removal.
func (t *removalTable) recordSuccess(directory uint64, id uint32, subdirectory uint64, processID uint32, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if latest, _ := t.removals.get(directory); latest.id == id {
		latest.nameCount, latest.lastActiveAt, latest.isListed, latest.isListedByRemover = latest.nameCount+1, now, false, false
		t.removals.put(directory, latest)
	}
	if subdirectory != 0 {
		t.removals.remove(subdirectory)
		t.listed.remove(subdirectory)
		t.depths.remove(hashDirectory(subdirectory, processID))
	}
}

const hashMultiplier = 0x9e3779b97f4a7c15

func hashDirectory(directory uint64, processID uint32) uint64 {
	return (directory*hashMultiplier + uint64(processID)) * hashMultiplier
}

// WithRecursiveRemoval returns a handle for a caller that removes every name that it lists, in any order. If that is interrupted and
// repeated, [FileSystem.RestoreTrash] takes both as one removal.
func (f *FileSystem) WithRecursiveRemoval() *FileSystem {
	other := f.WithCredentials(f.Credentials())
	other.options.isRecursiveRemoval = true
	return other
}

func (o *operation) recordListing(directory uint64) {
	if o.snapshot.id != 0 {
		return
	}
	if o.options.processID != 0 {
		o.creations.recordListing(creatorKey{directory, o.options.processID})
	}
	o.removals.recordListing(directory, o.options.processID, o.client.clock.Now())
}

// recordTraversal follows the first page of a listing. Unknown processes have no depth, since `ls; rm FILE` would look like an rm -r.
func (o *operation) recordTraversal(directory, parent uint64) {
	if o.snapshot.id == 0 && parent != 0 && (o.options.processID != 0 || o.options.isRecursiveRemoval) {
		o.removals.recordDepth(directory, parent, o.options.processID)
	}
}

// describeRemoval sets the fields of an unlink or rmdir that its trash entry gets.
func (o *operation) describeRemoval(mutation *pb.Mutation, subdirectory uint64) {
	if o.snapshot.id != 0 {
		return
	}
	if o.client.getClusterVersion() < schema.Version4 {
		o.removals.recordUndescribed(mutation.Inode, o.options.processID, o.client.clock.Now())
		return
	}
	var isCreator bool
	if o.options.processID != 0 {
		if isCreator, mutation.IsTemporary = o.creations.inspectRemoval(mutation, o.options.processID); mutation.IsTemporary {
			return
		}
	}
	o.removals.join(mutation, subdirectory, o.options.processID, o.client.clock.Now())
	// A program that rotates its own files removes them in the order of an rm -r.
	if mutation.IsRecursiveRemoval = o.options.isRecursiveRemoval; !mutation.IsRecursiveRemoval && (isCreator || o.options.processID == 0) {
		mutation.RemovalDepth = 0
	}
}

// finishRemoval returns err, which is the result of a mutation in directory with removalID.
func (o *operation) finishRemoval(directory uint64, removalID uint32, subdirectory uint64, err error) error {
	if err != nil || removalID == 0 {
		return err
	}
	if o.removals.recordSuccess(directory, removalID, subdirectory, o.options.processID, o.client.clock.Now()); o.hasMetEarlierVersion {
		o.removals.recordUndescribed(directory, o.options.processID, o.client.clock.Now())
	}
	return nil
}
