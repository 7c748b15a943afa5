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

	mutex sync.Mutex
	// remainingLinks holds, for each inode of which only some links were met, the count of the others.
	remainingLinks map[inodeKey]uint32
}

type inodeKey struct{ fileSystemID, inode uint64 }

// MeasureInode returns the usage of one inode, which is zero if another link to it was counted.
func (c *UsageCounter) MeasureInode(fileSystem *client.FileSystem, inode uint64, attributes *client.Attributes) Usage {
	if attributes.IsDirectory() {
		return Usage{InodeCount: 1}
	}
	if attributes.LinkCount > 1 && !c.recordLink(inodeKey{fileSystem.ID(), inode}, attributes.LinkCount) {
		return Usage{}
	}
	return Usage{InodeCount: 1, Bytes: attributes.Size}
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
