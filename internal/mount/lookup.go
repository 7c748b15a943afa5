package mount

import (
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/inode"
)

// retryDuration is how long after ESTALE the lookups of a thread count as the kernel's retry, and how long
// such a lookup keeps its inode alive.
const retryDuration = time.Second

// lastLookup is the latest lookup of a thread, until a request uses it. Its number is zero for an absent name.
type lastLookup struct {
	threadID   uint32
	parent     uint64
	name       string
	number     uint64
	attributes client.Attributes
	// isRetry is set if the lookup follows an ESTALE.
	isRetry bool
}

// threadTable connects the requests of one system call. Threads that share a slot only lose that context.
type threadTable struct {
	slots [threadSlotCount]struct {
		mutex       sync.Mutex
		lookup      lastLookup
		staleThread uint32
		staleAt     time.Time
	}
}

func (t *threadTable) recordLookup(lookup lastLookup) {
	slot := &t.slots[lookup.threadID%threadSlotCount]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	slot.lookup = lookup
}

// takeLookup returns and clears the last lookup of a thread. It returns the zero value if there is none.
func (t *threadTable) takeLookup(threadID uint32) (lookup lastLookup) {
	slot := &t.slots[threadID%threadSlotCount]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.lookup.threadID == threadID {
		lookup, slot.lookup = slot.lookup, lastLookup{}
		if lookup.isRetry {
			lookup.isRetry, slot.staleAt = time.Since(slot.staleAt) < retryDuration, time.Time{}
		}
	}
	return lookup
}

func (t *threadTable) recordStale(threadID uint32) {
	slot := &t.slots[threadID%threadSlotCount]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	slot.staleThread, slot.staleAt = threadID, time.Now()
}

func (t *threadTable) isRetrying(threadID uint32) bool {
	slot := &t.slots[threadID%threadSlotCount]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	return slot.staleThread == threadID && !slot.staleAt.IsZero() && time.Since(slot.staleAt) < retryDuration
}

// Lookup implements fuse.RawFileSystem.
func (f *fileSystem) Lookup(interrupt <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return f.serve(interrupt, header, func(c call) error {
		lookup := lastLookup{threadID: c.threadID, parent: header.NodeId, name: name, isRetry: f.threads.isRetrying(c.threadID)}
		err := repeatWhileDeleted(func() error { return f.resolveName(c, &lookup) })
		if errors.Is(err, syscall.ENOENT) {
			// The absent target of a rename needs no second lookup in removeName.
			f.threads.recordLookup(lastLookup{threadID: c.threadID, parent: header.NodeId, name: name})
		}
		if err != nil {
			return err
		}
		if fileType := lookup.attributes.Type(); (fileType == inode.TypeFIFO || fileType == inode.TypeSocket) && !f.kernelChecksPermissions {
			if err := c.checkSpecialFile(&lookup.attributes); err != nil {
				return err
			}
		}
		f.threads.recordLookup(lookup)
		f.fillEntry(out, lookup.number, &lookup.attributes)
		return nil
	})
}

// errInodeDeleted means that the inode of a name was deleted during its lookup, which must be repeated.
var errInodeDeleted = errors.New("the inode was deleted during its lookup")

// repeatWhileDeleted repeats an attempt that fails with errInodeDeleted. The bound ends the repetition for
// a cached directory of a deleted file system.
func repeatWhileDeleted(attempt func() error) error {
	const maxAttempts = 100
	for range maxAttempts {
		if err := attempt(); !errors.Is(err, errInodeDeleted) {
			return err
		}
	}
	return syscall.ESTALE
}

// resolveName sets the number and the attributes of lookup.
func (f *fileSystem) resolveName(c call, lookup *lastLookup) error {
	commitCount := f.files.commitCount.Load()
	entry, err := c.caller.LookupAt(c.ctx, lookup.parent, lookup.name)
	if err != nil {
		return err
	}
	lookup.number, lookup.attributes = entry.Inode, entry.Attributes
	switch {
	case !entry.HasAttributes:
		// The kernel never reports these attributes of a cached directory, but O_NOATIME checks their owner.
		var found bool
		if lookup.attributes, found = f.lastSeen.get(entry.Inode); found {
			return nil
		}
	case lookup.isRetry && !entry.IsDir():
		// The kernel retries only once, so no unlink or rename of this mount may delete the inode again.
		if err := f.pinFile(c.ctx, entry.Inode, retryDuration); err != nil {
			return err
		}
	case !f.files.hasNewerSize(entry.Inode, commitCount):
		return nil
	}
	if lookup.attributes, err = f.fetchAttributes(c.ctx, entry.Inode); errors.Is(err, syscall.ESTALE) {
		return errInodeDeleted
	}
	return err
}

// Forget implements fuse.RawFileSystem.
func (f *fileSystem) Forget(number, _ uint64) { f.lastSeen.remove(number) }
