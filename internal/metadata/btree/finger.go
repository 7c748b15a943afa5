package btree

import "math"

const (
	// fingerCount is the number of searches that a tree remembers: a mutation of a file alternates between its
	// inode and that of its directory, or between two names.
	fingerCount = 2
	// maxFingerKeyLength bounds the keys whose position a finger remembers.
	maxFingerKeyLength = 80
)

// finger is a recent search of the writer. A search for a nearby key starts at its leaf, and one for the same key
// is free. No page from the root to the leaf is shared. A snapshot and any change to the set of pages clear the fingers.
type finger struct {
	location
	// lowHead and highHead are the heads of the leaf's bounds in its ancestors.
	lowHead, highHead uint64
	// keyLength is zero once entries of the leaf have moved.
	keyLength int
	key       [maxFingerKeyLength]byte
}

// location is where a key is or would be.
type location struct {
	leaf       *page
	blockIndex int
	position
	// isPrivate reports that the leaf may be changed without copying any page.
	isPrivate bool
}

func (t *Tree) clearFingers() {
	for index := range t.fingers {
		t.fingers[index].isPrivate, t.fingers[index].keyLength = false, 0
	}
}

// forgetPositions is called when entries of leaf have moved.
func (t *Tree) forgetPositions(leaf *page) {
	for index := range t.fingers {
		if t.fingers[index].leaf == leaf {
			t.fingers[index].keyLength = 0
		}
	}
}

// locateKey searches a tree that has a root. The result is valid until the next search.
func (t *Tree) locateKey(key []byte) *location {
	for index := range t.fingers {
		if f := &t.fingers[index]; f.keyLength != 0 && string(f.key[:f.keyLength]) == string(key) {
			t.newestFinger = index
			return &f.location
		}
	}
	t.newestFinger = (t.newestFinger + 1) % fingerCount
	f, head := &t.fingers[t.newestFinger], computeHead(key)
	if !t.searchFingerLeaves(f, head, key) {
		t.searchFromRoot(f, head, key)
	}
	if f.keyLength = 0; f.isPrivate && len(key) <= maxFingerKeyLength {
		f.keyLength = copy(f.key[:], key)
	}
	return &f.location
}

// searchFingerLeaves sets f if key belongs in the leaf of a finger.
func (t *Tree) searchFingerLeaves(f *finger, head uint64, key []byte) bool {
	var searched *page
	for count := range fingerCount {
		candidate := &t.fingers[(t.newestFinger+1+count)%fingerCount]
		if !candidate.isPrivate || head < candidate.lowHead || head > candidate.highHead || candidate.leaf == searched {
			continue
		}
		searched = candidate.leaf
		blockIndex := searched.findBlock(head, key)
		at := searched.searchBlock(blockIndex, key)
		// If the heads do not decide that key is within a bound, an entry of the leaf on that side does.
		if at.found || (head > candidate.lowHead || at.offset > 0) && (head < candidate.highHead || at.offset < int(searched.dataLength)) {
			f.location, f.lowHead, f.highHead = location{searched, blockIndex, at, true}, candidate.lowHead, candidate.highHead
			return true
		}
	}
	return false
}

func (t *Tree) searchFromRoot(f *finger, head uint64, key []byte) {
	p, isPrivate := t.root, !t.root.isShared()
	f.lowHead, f.highHead = 0, math.MaxUint64
	for p.level > 0 {
		index := p.findBlock(head, key)
		if f.lowHead = p.head(index); index+1 < p.blockCount() {
			f.highHead = p.head(index + 1)
		}
		p = p.prefetchChild(index)
		isPrivate = isPrivate && !p.isShared()
	}
	blockIndex := p.findBlock(head, key)
	f.location = location{p, blockIndex, p.searchBlock(blockIndex, key), isPrivate}
}

// GetForUpdate is Get for the writer, which must exclude all other use. A following Put or Delete of key, or
// of a key in the same leaf, does not descend again.
func (t *Tree) GetForUpdate(key []byte) (value []byte, found bool) {
	if t.root == nil {
		return nil, false
	}
	at := t.locateKey(key)
	if !at.found {
		return nil, false
	}
	data := at.leaf.data()
	return decodeEntry(data, at.offset).value(data), true
}
