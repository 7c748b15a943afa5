package memorydisk

import (
	"maps"
	"slices"
)

// sectorSize is the unit that a crash keeps or loses.
const sectorSize = 512

// inode is a file, or a directory if entries is not nil.
type inode struct {
	entries        map[string]*inode
	durableEntries map[string]*inode

	data        []byte
	durableSize int
	// durableSectors holds the synced contents of the sectors that were written since, by index.
	durableSectors map[int][]byte
}

func newDirectory() *inode {
	return &inode{entries: map[string]*inode{}, durableEntries: map[string]*inode{}}
}

func (n *inode) resize(size int) {
	if size > len(n.data) {
		n.data = append(n.data, make([]byte, size-len(n.data))...)
	}
	n.data = n.data[:size]
}

func (n *inode) getSector(index int) []byte {
	return n.data[min(index*sectorSize, len(n.data)):min((index+1)*sectorSize, len(n.data))]
}

func (n *inode) write(data []byte, offset int) {
	end := offset + len(data)
	if n.durableSectors == nil {
		n.durableSectors = map[int][]byte{}
	}
	for index := offset / sectorSize; index*sectorSize < end; index++ {
		if _, isSaved := n.durableSectors[index]; !isSaved {
			n.durableSectors[index] = slices.Clone(n.getSector(index))
		}
	}
	n.resize(max(end, len(n.data)))
	copy(n.data[offset:], data)
}

func (n *inode) sync() { n.durableSize, n.durableSectors = len(n.data), nil }

// loseUnsynced reduces the tree to what is durable, plus the sectors that shouldKeep selects.
func (n *inode) loseUnsynced(shouldKeep func() bool) {
	if n.entries != nil {
		n.entries = maps.Clone(n.durableEntries)
		for _, name := range slices.Sorted(maps.Keys(n.entries)) {
			n.entries[name].loseUnsynced(shouldKeep)
		}
		return
	}
	for _, index := range slices.Sorted(maps.Keys(n.durableSectors)) {
		if !shouldKeep() {
			sector := n.getSector(index)
			clear(sector)
			copy(sector, n.durableSectors[index])
		}
	}
	if !shouldKeep() {
		n.resize(n.durableSize)
	}
	n.sync()
}

func (n *inode) clone() *inode {
	if n.entries == nil {
		return &inode{data: slices.Clone(n.data), durableSize: len(n.data)}
	}
	clone := newDirectory()
	for name, child := range n.entries {
		clone.entries[name] = child.clone()
	}
	clone.durableEntries = maps.Clone(clone.entries)
	return clone
}

func (n *inode) getTotalSize() int64 {
	size := int64(len(n.data))
	for _, child := range n.entries {
		size += child.getTotalSize()
	}
	return size
}

// link sets a directory entry to target, or removes the entry if target is nil.
type link struct {
	directory *inode
	name      string
	target    *inode
}

func (l link) applyTo(entries map[string]*inode) {
	if l.target == nil {
		delete(entries, l.name)
	} else {
		entries[l.name] = l.target
	}
}

// directoryChange is a set of links that becomes durable atomically.
type directoryChange []link

func (c directoryChange) persist() {
	for _, link := range c {
		link.applyTo(link.directory.durableEntries)
	}
}
