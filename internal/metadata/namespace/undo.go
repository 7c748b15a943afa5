package namespace

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// The first change of a row after the newest snapshot saves its former value:
//
//	tableUndo: snapshot id, table: 1 byte, key -> 1 and the value, or nothing if the row was absent
//
// Numbers are never reused, so the rows of an inode that is newer than the snapshot need none, nor does its dentry in the
// same partition. journal/snapshots.md has the reasons.

// versionedTables are those that a snapshot has. One of its intents may restore an inode from the trash.
var versionedTables = [tableCount]bool{
	tableInodes: true, tableDentries: true, tableValues: true, tableExtents: true, tableACLs: true, tableTrashInodes: true,
}

// isNewRow reports whether key belongs to an inode that is newer than snapshot.
func isNewRow(snapshot *pb.StoredSnapshot, table int, key []byte) bool {
	return table != tableACLs && decodeNumber(key) >= snapshot.NextInode
}

const undoPrefixSize = numberSize + 1

type undoKeyBuffer [undoPrefixSize + len(keyBuffer{})]byte

func (b *undoKeyBuffer) encode(snapshotID uint64, table int, key []byte) []byte {
	return append(append(binary.BigEndian.AppendUint64(b[:0], snapshotID), byte(table)), key...)
}

// GetSnapshots returns the snapshots, oldest first. Neither the slice nor its elements may be changed.
func (t *Tables) GetSnapshots() []*pb.StoredSnapshot { return t.snapshots }

// SetSnapshots replaces them. A snapshot may leave only through MergeDeletedSnapshot.
func (t *Tables) SetSnapshots(snapshots []*pb.StoredSnapshot) { t.snapshots = snapshots }

// SetLimit states the end of the numbers that the partition owns, which never decreases.
func (t *Tables) SetLimit(limit uint64) { t.limit = limit }

// isNewDentry reports whether value is absent, or names an inode that this partition has allocated after snapshot.
func (t *Tables) isNewDentry(snapshot *pb.StoredSnapshot, value rowValue) bool {
	return !value.exists || Range{snapshot.NextInode, t.limit}.Contains(inode.DecodeReference(value.bytes).Number)
}

// saveUndoRow precedes each change of a versioned table while there is a snapshot.
func (t *Tables) saveUndoRow(table int, key []byte, before, after rowValue) {
	newest := t.snapshots[len(t.snapshots)-1]
	if isNewRow(newest, table, key) || !before.exists && !after.exists ||
		table == tableDentries && t.isNewDentry(newest, before) && t.isNewDentry(newest, after) {
		return
	}
	var keyBuffer undoKeyBuffer
	undoKey := keyBuffer.encode(newest.Id, table, key)
	if _, isSaved := t.trees[tableUndo].GetForUpdate(undoKey); isSaved {
		return
	}
	var value []byte
	if before.exists {
		value = append([]byte{1}, before.bytes...)
	}
	t.putRow(tableUndo, undoKey, value)
}

// IsServed is false for a snapshot that is pending or deleted.
func IsServed(snapshot *pb.StoredSnapshot) bool {
	return snapshot.State == pb.SnapshotState_SNAPSHOT_STATE_CONFIRMED || snapshot.State == pb.SnapshotState_SNAPSHOT_STATE_PUBLISHED
}

// DropUnservedSnapshots removes the snapshots that are pending or deleted from a fork.
func (t *Tables) DropUnservedSnapshots() {
	t.snapshots = slices.Clone(t.snapshots)
	for index, snapshot := range t.snapshots {
		if !IsServed(snapshot) {
			t.snapshots[index] = &pb.StoredSnapshot{Id: snapshot.Id, NextInode: snapshot.NextInode, State: pb.SnapshotState_SNAPSHOT_STATE_DELETED}
		}
	}
	for t.HasDeletedSnapshot() {
		t.MergeDeletedSnapshot(math.MaxInt)
	}
}

// HasDeletedSnapshot reports whether MergeDeletedSnapshot has work.
func (t *Tables) HasDeletedSnapshot() bool { return slices.ContainsFunc(t.snapshots, isDeleted) }

func isDeleted(snapshot *pb.StoredSnapshot) bool {
	return snapshot.State == pb.SnapshotState_SNAPSHOT_STATE_DELETED
}

// MergeDeletedSnapshot removes up to rowLimit undo rows of the oldest deleted snapshot, and after the last the snapshot
// itself. Its predecessor takes the rows of the keys that had not changed between the two.
func (t *Tables) MergeDeletedSnapshot(rowLimit int) {
	index := slices.IndexFunc(t.snapshots, isDeleted)
	if index < 0 {
		return
	}
	prefix := encodeNumber(t.snapshots[index].Id)
	for range rowLimit {
		var cursor btree.Cursor
		if cursor.Seek(t.trees[tableUndo], prefix[:]); !isAtPrefix(&cursor, prefix[:]) {
			t.snapshots = slices.Concat(t.snapshots[:index], t.snapshots[index+1:])
			return
		}
		undoKey, value := bytes.Clone(cursor.Key()), bytes.Clone(cursor.Value())
		t.deleteRow(tableUndo, undoKey)
		if index > 0 && !isNewRow(t.snapshots[index-1], int(undoKey[numberSize]), undoKey[undoPrefixSize:]) {
			binary.BigEndian.PutUint64(undoKey, t.snapshots[index-1].Id)
			if _, isSaved := t.trees[tableUndo].GetForUpdate(undoKey); !isSaved {
				t.putRow(tableUndo, undoKey, value)
				continue
			}
		}
		// Collectors have dropped the object from the queue if this row referenced it.
		if objectID, found := findUndoObject(undoKey, value); found {
			key := encodePair(decodeNumber(undoKey[undoPrefixSize:]), objectID)
			t.putRow(tableGarbage, key[:], nil)
		}
	}
}

// findUndoObject returns the object that an undo row references: that of an extent, or the content file of a layout.
func findUndoObject(undoKey, value []byte) (objectID uint64, found bool) {
	switch table, key := undoKey[numberSize], undoKey[undoPrefixSize:]; {
	case len(value) == 0:
	case table == tableExtents:
		return decodeNumber(value[1:]), true
	case table == tableValues:
		return 0, valueKind(key[numberSize]) == valueLayout && bytes.HasPrefix(value[1:], []byte(inode.StoreLayout))
	}
	return 0, false
}

// visitSnapshotObjects calls visit with each object of an inode that an undo row references.
func (t *Tables) visitSnapshotObjects(number uint64, visit func(objectID uint64)) {
	var buffer undoKeyBuffer
	var cursor btree.Cursor
	key := encodeNumber(number)
	for _, snapshot := range t.snapshots {
		for _, table := range []int{tableValues, tableExtents} {
			prefix := buffer.encode(snapshot.Id, table, key[:])
			for cursor.Seek(t.trees[tableUndo], prefix); isAtPrefix(&cursor, prefix); cursor.Next() {
				if objectID, found := findUndoObject(cursor.Key(), cursor.Value()); found {
					visit(objectID)
				}
			}
		}
	}
}

// rowsPerAdmission bounds the changes of a fork between two calls of an Admission.
const rowsPerAdmission = 64

// Admission reports whether a fork may go on changing, given the result of its GetPrivateBytes.
type Admission func(privateBytes int64) bool

// AdmitAll is the Admission without a bound.
func AdmitAll(int64) bool { return true }

// admitChange calls admit for every rowsPerAdmission-th changeCount.
func (t *Tables) admitChange(admit Admission, changeCount *int) bool {
	*changeCount++
	return *changeCount%rowsPerAdmission != 0 || admit(t.GetPrivateBytes())
}

// RevertRows applies the undo rows of snapshot, which is one of the fork's own, and of the later ones. A fork of the result
// can be reverted to an earlier snapshot. If admit refuses, it returns false, and the fork can only be freed.
func (t *Tables) RevertRows(snapshot *pb.StoredSnapshot, admit Admission) bool {
	index, changeCount := slices.Index(t.snapshots, snapshot), 0
	snapshots := t.snapshots[index:]
	t.snapshots = t.snapshots[:index:index]
	for table, tree := range t.trees {
		if !versionedTables[table] && table != tableQuotas && table != tableUndo {
			tree.Free()
		}
	}
	var cursor btree.Cursor
	for _, later := range slices.Backward(snapshots) {
		prefix := encodeNumber(later.Id)
		for cursor.Seek(t.trees[tableUndo], prefix[:]); isAtPrefix(&cursor, prefix[:]); cursor.Next() {
			if tree, key := t.trees[cursor.Key()[numberSize]], cursor.Key()[undoPrefixSize:]; len(cursor.Value()) > 0 {
				tree.Put(key, cursor.Value()[1:])
			} else {
				tree.Delete(key)
			}
			if !t.admitChange(admit, &changeCount) {
				return false
			}
		}
	}
	return true
}

// RevertToSnapshot is RevertRows for a fork that is going to be read. It has the rows of snapshot before its intents. The rows of
// inodes from snapshot.NextInode on stay, without a dentry. It takes time for each dentry and each undo row.
func (t *Tables) RevertToSnapshot(snapshot *pb.StoredSnapshot, admit Admission) bool {
	if !t.RevertRows(snapshot, admit) {
		return false
	}
	t.snapshots = nil
	t.trees[tableUndo].Free()
	dentries, changeCount := t.trees[tableDentries].Snapshot(), 0
	defer dentries.Release()
	var cursor btree.Cursor
	for cursor.SeekSnapshot(dentries, nil); cursor.Valid() && decodeNumber(cursor.Key()) < snapshot.NextInode; cursor.Next() {
		if t.isNewDentry(snapshot, rowValue{cursor.Value(), true}) && t.trees[tableDentries].Delete(cursor.Key()) && !t.admitChange(admit, &changeCount) {
			return false
		}
	}
	return true
}

// PruneSnapshot follows RevertToSnapshot and the snapshot's intents. It leaves only what the snapshot's names reach, with the
// present quotas of those directories. It takes time for each row.
func (t *Tables) PruneSnapshot(snapshot *pb.StoredSnapshot) {
	for _, table := range []int{tableTrashEntries, tableTrashInodes, tableTrashOrder, tableDeleted, tableRetained} {
		t.trees[table].Free()
	}
	for _, table := range []int{tableInodes, tableDentries, tableValues, tableExtents, tableQuotas} {
		rows := t.trees[table].Snapshot()
		var cursor btree.Cursor
		for cursor.SeekSnapshot(rows, nil); cursor.Valid(); cursor.Next() {
			number := decodeNumber(cursor.Key())
			if attributes, _ := t.GetInode(number); number >= snapshot.NextInode || attributes.LinkCount == 0 && table != tableDentries {
				t.deleteRow(table, cursor.Key())
			}
		}
		rows.Release()
	}
	editor := extentEditor{tables: t, extentCounts: map[uint64]uint64{}}
	for key, value := range t.listRows(tableExtents) {
		if number := decodeNumber(key); number != editor.number {
			editor.storeExtentCounts()
			clear(editor.extentCounts)
			editor.number = number
		}
		editor.extentCounts[decodeNumber(value)]++
	}
	editor.storeExtentCounts()
}
