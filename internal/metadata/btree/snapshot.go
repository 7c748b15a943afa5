package btree

import "sync/atomic"

// Snapshot is an immutable version of a tree. Any goroutine may read it while the tree mutates.
type Snapshot struct {
	root       *page
	entryCount int
	pageCount  int
	isReleased atomic.Bool
}

// Snapshot returns the current version of the tree in constant time. The caller must release it.
func (t *Tree) Snapshot() *Snapshot {
	t.clearFingers()
	if t.root != nil {
		t.root.references.Add(1)
	}
	return &Snapshot{root: t.root, entryCount: t.entryCount, pageCount: t.pageCount}
}

// Fork returns a tree with the entries of s, in constant time. The caller must free it.
func (s *Snapshot) Fork() *Tree {
	root := s.loadRoot()
	if root != nil {
		root.references.Add(1)
	}
	return &Tree{root: root, entryCount: s.entryCount, pageCount: s.pageCount, sharedCount: s.pageCount}
}

// Len returns the number of entries.
func (s *Snapshot) Len() int { return s.entryCount }

// Release frees the pages that only s refers to. Any goroutine may call it, once all reads of s
// have finished. Further calls do nothing.
func (s *Snapshot) Release() {
	if !s.isReleased.Swap(true) && s.root != nil {
		s.root.release()
	}
}

func (s *Snapshot) loadRoot() *page {
	if s.isReleased.Load() {
		panic("btree: snapshot used after Release")
	}
	return s.root
}
