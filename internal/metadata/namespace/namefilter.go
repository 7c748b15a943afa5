package namespace

import (
	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// BuildNameFilter returns the filter of a directory's names. It returns the empty string if there is no such
// directory, or if it has more than inode.MaxFilteredNames.
func (t *Tables) BuildNameFilter(directory uint64) inode.NameFilter {
	if attributes, found := t.GetInode(directory); !found || !attributes.IsDirectory() {
		return ""
	}
	var hashes []uint64
	var cursor btree.Cursor
	prefix := encodeNumber(directory)
	for cursor.Seek(t.trees[tableDentries], prefix[:]); isAtPrefix(&cursor, prefix[:]); cursor.Next() {
		if len(hashes) == inode.MaxFilteredNames {
			return ""
		}
		hashes = append(hashes, inode.HashName(cursor.Key()[numberSize:]))
	}
	return inode.NewNameFilter(hashes)
}
