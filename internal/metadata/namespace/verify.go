package namespace

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// listRows iterates over the keys and the values of a table, each valid until the next.
func (t *Tables) listRows(table int) iter.Seq2[[]byte, []byte] {
	return func(yield func([]byte, []byte) bool) {
		var cursor btree.Cursor
		for cursor.Seek(t.trees[table], nil); cursor.Valid() && yield(cursor.Key(), cursor.Value()); {
			cursor.Next()
		}
	}
}

// VerifyAccounting checks the tables of usage, of the trash and of snapshots against the others of the same partition.
func (t *Tables) VerifyAccounting() error {
	return errors.Join(t.verifyUsage(), t.verifyTrash(), t.verifyUndoRows())
}

func (t *Tables) verifyUsage() error {
	expected := map[uint64]Usage{}
	for key := range t.listRows(tableCharges) {
		attributes, _ := t.GetInode(decodeNumber(key))
		if attributes.LinkCount == 0 || attributes.IsDirectory() {
			return fmt.Errorf("inode %d counts toward usage, but is no linked file", decodeNumber(key))
		}
		directory := t.getCharge(decodeNumber(key))
		expected[directory] = expected[directory].add(Usage{attributes.Size, 1})
	}
	for key, value := range t.listRows(tableUsageSources) {
		expected[decodeNumber(key)] = expected[decodeNumber(key)].add(decodeUsage(value))
	}
	for key := range t.listRows(tableUsage) {
		expected[decodeNumber(key)] = expected[decodeNumber(key)].add(Usage{}) // It must be zero without files and reports.
	}
	for directory, usage := range expected {
		if actual := t.GetUsage(directory); actual != usage {
			return fmt.Errorf("directory %d has the usage %+v, but its files and reports add up to %+v", directory, actual, usage)
		}
	}
	return nil
}

func (t *Tables) verifyTrash() error {
	if count := t.trees[tableTrashEntries].Len() + t.trees[tableTrashInodes].Len(); count != t.TrashRowCount() {
		return fmt.Errorf("the trash has %d rows, of which %d will expire", count, t.TrashRowCount())
	}
	for key := range t.listRows(tableTrashInodes) {
		number := decodeNumber(key)
		if t.GetEncodedInode(number) != nil {
			return fmt.Errorf("inode %d both exists and is in the trash", number)
		}
	}
	return nil
}

func (t *Tables) verifyUndoRows() error {
	var checkedID uint64
	for key := range t.listRows(tableUndo) {
		id := decodeNumber(key)
		if id != checkedID && !slices.ContainsFunc(t.snapshots, func(snapshot *pb.StoredSnapshot) bool { return snapshot.Id == id }) {
			return fmt.Errorf("the partition has rows of snapshot %x, but not that snapshot", id)
		}
		checkedID = id
	}
	return nil
}
