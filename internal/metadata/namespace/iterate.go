package namespace

import (
	"iter"

	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// Dentry is one entry of the dentry table. Name is valid until the iteration advances.
type Dentry struct {
	Parent uint64
	Name   []byte
	Target inode.Reference
}

// Inodes iterates over the inode numbers, in order, and their encoded attributes.
func (t *Tables) Inodes() iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		var cursor btree.Cursor
		for cursor.Seek(t.trees[tableInodes], nil); cursor.Valid() && yield(decodeNumber(cursor.Key()), cursor.Value()); {
			cursor.Next()
		}
	}
}

// Dentries iterates over the dentries, in the order of parent and name.
func (t *Tables) Dentries() iter.Seq[Dentry] {
	return func(yield func(Dentry) bool) {
		var cursor btree.Cursor
		for cursor.Seek(t.trees[tableDentries], nil); cursor.Valid(); cursor.Next() {
			if key := cursor.Key(); !yield(Dentry{decodeNumber(key), key[numberSize:], inode.DecodeReference(cursor.Value())}) {
				return
			}
		}
	}
}

// IsRetained reports whether a client keeps an unlinked inode alive.
func (t *Tables) IsRetained(number uint64) bool {
	key := encodeNumber(number)
	_, found := t.trees[tableRetained].Get(key[:])
	return found
}
