package client

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

// A server cannot tell the unlinks of an rm -r from those that preceded it, so the client groups them for the trash. A recursive
// removal lists a directory before it empties it. See journal/restore-of-one-removal.md.

const (
	// removalIdleTime is the least time between a client's last removal in a directory and a listing that starts another removal.
	removalIdleTime = 500 * time.Millisecond
	// removalGenerationSize bounds each of the two maps of a removalTable.
	removalGenerationSize = 8192
	creationSlotCount     = 4096
)

// removal is the series of unlinks and rmdirs that a client is making in one directory.
type removal struct {
	id, nameCount uint32
	// startedAt includes the removals in its subdirectories.
	startedAt, lastActiveAt time.Duration
	// isEnded is set by a listing after removalIdleTime, at listedAt.
	isEnded  bool
	listedAt time.Duration
}

// removalTable has the latest removal of each directory in which the client has recently removed a name.
type removalTable struct {
	// isUsed lets a client that only reads skip the mutex.
	isUsed            atomic.Bool
	mutex             sync.Mutex
	current, previous map[uint64]removal
}

func (t *removalTable) get(directory uint64) removal {
	if found, exists := t.current[directory]; exists {
		return found
	}
	return t.previous[directory]
}

func (t *removalTable) put(directory uint64, value removal) {
	if t.current == nil || len(t.current) >= removalGenerationSize {
		t.current, t.previous = map[uint64]removal{}, t.current
		t.isUsed.Store(true)
	}
	t.current[directory] = value
}

func (t *removalTable) recordListing(directory uint64, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if found := t.get(directory); found.id != 0 && !found.isEnded && now-found.lastActiveAt >= removalIdleTime {
		found.isEnded, found.listedAt = true, now
		t.put(directory, found)
	}
}

// join adds mutation to the removal of its directory. subdirectory is the inode that an rmdir removes, or zero.
func (t *removalTable) join(mutation *pb.Mutation, subdirectory uint64, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	outer, startedAt := t.get(mutation.Inode), now
	if inner := t.get(subdirectory); inner.id != 0 && !inner.isEnded {
		mutation.InnerRemovalId, mutation.InnerRemovalCount, startedAt = inner.id, inner.nameCount, inner.startedAt
	}
	// A listing while the subdirectory was being emptied is that of another program.
	if outer.id == 0 || outer.isEnded && outer.listedAt <= startedAt {
		outer = removal{id: rand.Uint32() | 1, startedAt: startedAt}
	}
	outer.lastActiveAt, outer.isEnded, mutation.RemovalId = now, false, outer.id
	t.put(mutation.Inode, outer)
}

// recordSuccess follows a mutation that has joined a removal.
func (t *removalTable) recordSuccess(directory uint64, id uint32, subdirectory uint64, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if found := t.get(directory); found.id == id {
		found.nameCount, found.lastActiveAt, found.isEnded = found.nameCount+1, now, false
		t.put(directory, found)
	}
	delete(t.current, subdirectory)
	delete(t.previous, subdirectory)
}

// creationTable finds the files that a thread removes after it has created them, with no listing of their directory in between.
// It forgets a creation when a later one takes its slot.
type creationTable struct {
	listingCounts, keys [creationSlotCount]atomic.Uint64
}

func (t *creationTable) getKey(threadID uint32, mutation *pb.Mutation) (slot *atomic.Uint64, key uint64) {
	const multiplier = 0x9e3779b97f4a7c15
	key = (inode.HashName(mutation.Name)*multiplier+mutation.Inode)*multiplier + uint64(threadID)
	return &t.keys[key*multiplier>>32%creationSlotCount], key*multiplier + t.listingCounts[mutation.Inode%creationSlotCount].Load()
}

// WithThreadID returns a handle for the calls of one thread of a program, as a mount needs. A file that the thread creates and
// then removes, without a listing of its directory in between, is temporary: [FileSystem.RestoreTrash] of a directory omits it.
func (f *FileSystem) WithThreadID(threadID uint32) *FileSystem {
	if f.state.creations.Load() == nil {
		f.state.creations.CompareAndSwap(nil, new(creationTable))
	}
	other := f.WithCredentials(f.Credentials())
	other.options.threadID, other.options.hasThreadID = threadID, true
	return other
}

func (o *operation) recordCreation(mutation *pb.Mutation) {
	if o.options.hasThreadID {
		slot, key := o.creations.Load().getKey(o.options.threadID, mutation)
		slot.Store(key)
	}
}

func (o *operation) recordListing(directory uint64) {
	if creations := o.creations.Load(); creations != nil {
		creations.listingCounts[directory%creationSlotCount].Add(1)
	}
	if o.removals.isUsed.Load() {
		o.removals.recordListing(directory, o.client.clock.Now())
	}
}

// describeRemoval sets the fields of an unlink or rmdir that its trash entry gets.
func (o *operation) describeRemoval(mutation *pb.Mutation, subdirectory uint64) {
	if o.client.getClusterVersion() < schema.Version4 {
		return
	}
	if o.options.hasThreadID && mutation.Kind == pb.MutationKind_MUTATION_KIND_UNLINK {
		slot, key := o.creations.Load().getKey(o.options.threadID, mutation)
		if mutation.IsTemporary = slot.Load() == key; mutation.IsTemporary {
			return
		}
	}
	o.removals.join(mutation, subdirectory, o.client.clock.Now())
}

// finishRemoval returns err, which is the result of a mutation in directory with removalID.
func (o *operation) finishRemoval(directory uint64, removalID uint32, subdirectory uint64, err error) error {
	if err == nil && removalID != 0 {
		o.removals.recordSuccess(directory, removalID, subdirectory, o.client.clock.Now())
	}
	return err
}
