package treewalk

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/mulberry-render-works/rangefs/client"
)

// Usage is the size of a subtree.
type Usage struct {
	InodeCount uint64
	// Bytes is the sum of the sizes of all inodes but directories.
	Bytes uint64
}

// UsageCounter measures trees. It counts an inode with several links once, at the first link that it
// meets in any of its trees. The zero value is ready to use.
type UsageCounter struct {
	// EntryCount is the count of entries listed so far.
	EntryCount atomic.Uint64

	isStartCounted map[inodeKey]*atomic.Bool

	mutex sync.Mutex
	// remainingLinks holds, for each inode of which only some links were met, the count of the others.
	remainingLinks map[inodeKey]uint32
}

type inodeKey struct{ fileSystemID, inode uint64 }

// AddStart declares an inode at which a measurement will start, so that overlapping trees are counted once. All calls
// must precede the first measurement.
func (c *UsageCounter) AddStart(fileSystem *client.FileSystem, inode uint64) {
	if c.isStartCounted == nil {
		c.isStartCounted = map[inodeKey]*atomic.Bool{}
	}
	c.isStartCounted[inodeKey{fileSystem.ID(), inode}] = new(atomic.Bool)
}

// MeasureInode returns the usage of one inode that is not a directory, which is zero if it was already counted.
func (c *UsageCounter) MeasureInode(fileSystem *client.FileSystem, inode uint64, attributes *client.Attributes) Usage {
	key := inodeKey{fileSystem.ID(), inode}
	if !c.recordStart(key) || attributes.LinkCount > 1 && !c.recordLink(key, attributes.LinkCount) {
		return Usage{}
	}
	return Usage{InodeCount: 1, Bytes: attributes.Size}
}

// recordStart returns false if key is an inode of AddStart that was already counted.
func (c *UsageCounter) recordStart(key inodeKey) bool {
	isCounted := c.isStartCounted[key]
	return isCounted == nil || !isCounted.Swap(true)
}

// recordLink reports whether this is the first link to the inode.
func (c *UsageCounter) recordLink(key inodeKey, linkCount uint32) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	remaining, isKnown := c.remainingLinks[key]
	if !isKnown {
		if c.remainingLinks == nil {
			c.remainingLinks = map[inodeKey]uint32{}
		}
		remaining = linkCount
	}
	if c.remainingLinks[key] = remaining - 1; remaining == 1 {
		delete(c.remainingLinks, key)
	}
	return !isKnown
}

// MeasureTree calls report, concurrently, with the usage of each directory's subtree, the directory
// included. A directory is reported after its subdirectories.
func (c *UsageCounter) MeasureTree(ctx context.Context, tree Tree, report func(*Directory, Usage) error) error {
	w := &walker{Tree: tree}
	w.enterDirectory = func(directory *Directory) bool { return c.recordStart(inodeKey{tree.FileSystem.ID(), directory.Inode}) }
	w.visitPage = func(directory *Directory, entries []client.DirEntry) error {
		var sum Usage
		for index := range entries {
			if entry := &entries[index]; !entry.Attributes.IsDirectory() {
				usage := c.MeasureInode(tree.FileSystem, entry.Inode, &entry.Attributes)
				sum.InodeCount += usage.InodeCount
				sum.Bytes += usage.Bytes
			}
		}
		c.EntryCount.Add(uint64(len(entries)))
		directory.addUsage(sum)
		return nil
	}
	w.leaveDirectory = func(directory *Directory) error {
		usage := Usage{InodeCount: directory.inodeCount.Load() + 1, Bytes: directory.byteSum.Load()}
		if directory.Parent != nil {
			directory.Parent.addUsage(usage)
		}
		return report(directory, usage)
	}
	return w.walkTree(ctx)
}

func (d *Directory) addUsage(usage Usage) {
	d.inodeCount.Add(usage.InodeCount)
	d.byteSum.Add(usage.Bytes)
}
