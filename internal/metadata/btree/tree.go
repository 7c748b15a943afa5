package btree

import (
	"fmt"

	"github.com/mulberry-render-works/rangefs/internal/platform/prefetch"
)

// Limits on the arguments of Put.
const (
	MaxKeyLength   = 600
	MaxValueLength = 600
)

// The typical sizes of an entry in a leaf and in an interior page only guide prefetches.
const typicalEntryBytes, typicalChildBytes = 16, 32

// Tree is an ordered map of byte keys to byte values. The zero value is an empty tree.
//
// Concurrent readers are safe. The caller excludes all other use during GetForUpdate, Put, Delete, Free and
// Snapshot. No method retains its arguments.
type Tree struct {
	root       *page // nil if the tree is empty
	entryCount int
	pageCount  int
	// sharedCount is the number of the pages that a fork began with, less those that it has copied since.
	sharedCount int
	version     uint64     // incremented by each mutation, to invalidate cursors
	recent      *fingerSet // nil before the writer's first search
}

// New returns an empty tree, which holds no page.
func New() *Tree { return &Tree{} }

// Len returns the number of entries.
func (t *Tree) Len() int { return t.entryCount }

// SizeBytes returns the memory of the tree's pages, including those that it shares with snapshots.
func (t *Tree) SizeBytes() int64 { return int64(t.pageCount) * pageSize }

// GetPrivateBytes returns the memory of the pages that a fork has copied or added.
func (t *Tree) GetPrivateBytes() int64 { return int64(t.pageCount-t.sharedCount) * pageSize }

// Free releases the pages and leaves the tree empty. Snapshots stay valid until they are released.
func (t *Tree) Free() {
	if t.root != nil {
		t.root.release()
	}
	t.clearFingers()
	*t = Tree{version: t.version + 1, recent: t.recent}
}

// Get returns the value of key. The value aliases a page: it is read-only, and valid until the next mutation.
func (t *Tree) Get(key []byte) (value []byte, found bool) {
	p := t.root
	if p == nil {
		return nil, false
	}
	head := computeHead(key)
	for p.level > 0 {
		p = p.prefetchChild(p.findBlock(head, key))
	}
	position := p.searchBlock(p.findBlock(head, key), key)
	if !position.found {
		return nil, false
	}
	data := p.data()
	return decodeEntry(data, position.offset).value(data), true
}

// PrefetchRoot starts to load the root. Concurrent readers may call it.
func (t *Tree) PrefetchRoot() {
	if t.root == nil {
		return
	}
	// The estimate avoids a read of the root.
	estimatedBytes := t.pageCount * typicalChildBytes
	if t.pageCount == 1 {
		estimatedBytes = t.entryCount * typicalEntryBytes
	}
	prefetch.Bytes(t.root.getBytes()[:min(leafPrefixBytes+estimatedBytes, pageSize)])
}

// Put sets the value of key, and reports whether key existed. The arguments may alias a value of
// the tree. Put panics if they exceed MaxKeyLength or MaxValueLength.
func (t *Tree) Put(key, value []byte) (replaced bool) {
	if len(key) > MaxKeyLength || len(value) > MaxValueLength {
		panic(fmt.Sprintf("btree: Put with key length %d (limit %d) and value length %d (limit %d)",
			len(key), MaxKeyLength, len(value), MaxValueLength))
	}
	if t.root == nil {
		t.root, t.pageCount = newPage(0), 1
	}
	at := t.locateKey(key)
	leaf, endOffset := at.leaf, at.offset
	data := leaf.data()
	if !at.found {
		t.entryCount++
	} else if current := decodeEntry(data, at.offset); at.isPrivate && current.valueLength() == len(value) {
		t.version++
		copy(current.value(data), value)
		return true
	} else {
		endOffset = current.endOffset
	}

	// The arguments are copied before any page changes, because they may alias one.
	var buffer [maxEntryLength + maxEntryHeaderLength]byte
	replacement := appendEntry(buffer[:0], at.previousCommon, key, value)
	if !at.found && at.offset == len(data) && (leaf.blockCount() == 0 || at.precedingCount >= maxAppendedEntries || !leaf.canGrowBlock(at.blockIndex, len(replacement))) && t.tryAppendBlock(key, value) {
		return false
	}
	if !at.found && at.offset < leaf.blockOffset(at.blockIndex+1) {
		// The next entry may share a longer prefix with key than with its present predecessor.
		next := decodeEntry(data, at.offset)
		gain := at.nextCommon - next.sharedLength
		replacement = appendEntryHeader(replacement, at.nextCommon, next.suffixLength()-gain, next.valueLength())
		endOffset = next.suffixOffset + gain
	}
	t.spliceLeaf(key, at, endOffset, replacement)
	return at.found
}

// tryAppendBlock gives a key that follows all others of its leaf a new block, if that leaf is empty or the last.
func (t *Tree) tryAppendBlock(key, value []byte) bool {
	var path treePath
	if leaf := path.descend(t.root, key); leaf.blockCount() > 0 && !t.isLastPage(&path, 0) {
		return false
	}
	blocks := newPage(0)
	blocks.appendBlock(key, value)
	t.beginMutation(&path)
	t.appendBlocks(&path, blocks)
	return true
}

// isLastPage reports whether the page at level of path is the last of that level.
func (t *Tree) isLastPage(path *treePath, level int) bool {
	for level++; level <= int(t.root.level); level++ {
		if path.index(level) != path.pages[level].blockCount()-1 {
			return false
		}
	}
	return true
}

// Delete removes key, and reports whether it existed.
func (t *Tree) Delete(key []byte) (found bool) {
	if t.root == nil {
		return false
	}
	at := t.locateKey(key)
	if !at.found {
		return false
	}
	if t.entryCount--; t.entryCount == 0 {
		t.Free()
		return true
	}

	var buffer [maxEntryHeaderLength + MaxKeyLength]byte
	data := at.leaf.data()
	deleted := decodeEntry(data, at.offset)
	replacement, endOffset := buffer[:0], deleted.endOffset
	if endOffset < at.leaf.blockOffset(at.blockIndex+1) {
		// The next entry takes over the bytes that it shared only with the deleted key.
		next := decodeEntry(data, endOffset)
		if loss := next.sharedLength - deleted.sharedLength; loss > 0 {
			replacement = appendEntryHeader(replacement, deleted.sharedLength, next.suffixLength()+loss, next.valueLength())
			replacement = append(replacement, deleted.suffix(data)[:loss]...)
			endOffset = next.suffixOffset
		}
	}
	t.spliceLeaf(key, at, endOffset, replacement)
	return true
}

// beginMutation invalidates cursors and fingers, and makes every page of path private.
func (t *Tree) beginMutation(path *treePath) {
	t.version++
	t.clearFingers()
	if t.root.isShared() {
		t.root = t.root.unshare()
		t.sharedCount--
		path.pages[t.root.level] = t.root
	}
	for level := int(t.root.level); level > 0; level-- {
		if path.pages[level-1].isShared() {
			path.pages[level-1] = t.unshareChild(path.pages[level], path.index(level))
		}
	}
}
