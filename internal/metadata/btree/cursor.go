package btree

// Cursor iterates over a tree or a snapshot in key order. The zero value is an invalid cursor.
// After a mutation of its tree, a cursor must Seek again: Next and Value panic otherwise.
type Cursor struct {
	tree      *Tree // nil on a snapshot
	version   uint64
	rootLevel int
	valid     bool
	data      []byte // of the current leaf
	entry     entry
	path      treePath
	key       keyBuffer
}

// Seek moves to the first key >= key. If the tree has not changed since the previous Seek, the
// search starts at the lowest page of the current path that covers key.
func (c *Cursor) Seek(t *Tree, key []byte) {
	start := t.root
	if c.valid && c.tree == t && c.version == t.version {
		start = c.findCoveringPage(key)
	} else if start != nil {
		c.rootLevel = int(start.level)
	}
	c.tree, c.version = t, t.version
	c.seekFrom(start, key)
}

// SeekSnapshot moves to the first key >= key of s, which must not be released while c is in use.
func (c *Cursor) SeekSnapshot(s *Snapshot, key []byte) {
	root := s.loadRoot()
	if root != nil {
		c.rootLevel = int(root.level)
	}
	c.tree = nil
	c.seekFrom(root, key)
}

// Valid reports whether the cursor is at an entry.
func (c *Cursor) Valid() bool { return c.valid }

// Key returns the current key. It is read-only, and valid until the cursor moves.
func (c *Cursor) Key() []byte { return c.key.bytes() }

// Value returns the current value. It aliases a page: it is read-only, and valid until the tree's
// next mutation or the snapshot's release.
func (c *Cursor) Value() []byte {
	c.checkVersion()
	return c.entry.value(c.data)
}

// Next moves to the next key. It does nothing if the cursor is invalid.
func (c *Cursor) Next() {
	if c.valid {
		c.checkVersion()
		c.loadEntry(c.entry.endOffset)
	}
}

func (c *Cursor) checkVersion() {
	if c.tree != nil && c.tree.version != c.version {
		panic("btree: cursor used without a Seek after a mutation of its tree")
	}
}

// findCoveringPage returns the lowest page of the path whose bounds in its parent enclose key.
func (c *Cursor) findCoveringPage(key []byte) *page {
	head := computeHead(key)
	for level := 1; level <= c.rootLevel; level++ {
		parent, index := c.path.pages[level], c.path.index(level)
		if index+1 < parent.blockCount() && parent.isBeforeBlock(index+1, head, key) && !parent.isBeforeBlock(index, head, key) {
			return c.path.pages[level-1]
		}
	}
	return c.path.pages[c.rootLevel]
}

func (c *Cursor) seekFrom(start *page, key []byte) {
	c.valid = start != nil
	if !c.valid {
		return
	}
	leaf := c.path.descend(start, key)
	position := leaf.searchBlock(c.path.index(0), key)
	c.data = leaf.data()
	// The entry shares no more with its predecessor than key does, so key supplies its prefix.
	c.key.replaceSuffix(0, key[:position.previousCommon])
	c.loadEntry(position.offset)
}

// loadEntry moves to the entry at offset of the current leaf, or past its end to the next leaf.
func (c *Cursor) loadEntry(offset int) {
	for offset == len(c.data) {
		if c.valid = c.advanceLeaf(); !c.valid {
			return
		}
		offset = 0
	}
	e, ok := decodeShortEntry(c.data, offset)
	if !ok {
		e = decodeLongEntry(c.data, offset)
	}
	c.entry = e
	c.key.replaceSuffix(e.sharedLength, e.suffix(c.data))
}

// advanceLeaf moves the path to the next leaf, and reports whether there is one.
func (c *Cursor) advanceLeaf() bool {
	for level := 1; level <= c.rootLevel; level++ {
		p, index := c.path.pages[level], c.path.index(level)+1
		if index == p.blockCount() {
			continue
		}
		for ; p.level > 0; p, index = p.child(index), 0 {
			c.path.set(p, index)
		}
		c.path.set(p, 0)
		c.data = p.data()
		return true
	}
	return false
}
