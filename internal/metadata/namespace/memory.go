package namespace

import (
	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// trashSampleCount is the number of keys per table from which SampleTrashedContents estimates.
const trashSampleCount = 128

// contentTables have the rows that stay in place while their inode is in the trash.
var contentTables = [...]int{tableValues, tableExtents, tableExtentCounts}

// MemoryUsage has the bytes of the pages of tables, by use. It is local to a replica.
type MemoryUsage struct{ Live, Trash, Undo int64 }

// GetMemoryUsage takes constant time. trashedShare is the fraction of GetContentBytes that counts as trash.
func (t *Tables) GetMemoryUsage(trashedShare float64) (usage MemoryUsage) {
	for table, tree := range t.trees {
		switch table {
		case tableTrashEntries, tableTrashInodes, tableTrashOrder:
			usage.Trash += tree.SizeBytes()
		case tableUndo:
			usage.Undo += tree.SizeBytes()
		default:
			usage.Live += tree.SizeBytes()
		}
	}
	if t.trees[tableTrashInodes].Len() > 0 {
		trashedBytes := int64(trashedShare * float64(t.GetContentBytes()))
		usage.Live, usage.Trash = usage.Live-trashedBytes, usage.Trash+trashedBytes
	}
	return usage
}

// GetContentBytes returns the memory of the values and the extents of all inodes, in the trash or not.
func (t *Tables) GetContentBytes() (byteCount int64) {
	for _, table := range contentTables {
		byteCount += t.trees[table].SizeBytes()
	}
	return byteCount
}

// SampleTrashedContents estimates the fraction of GetContentBytes that belongs to inodes in the trash. An exact count would
// add a search to each unlink.
func (t *Tables) SampleTrashedContents() (share float64) {
	totalBytes := t.GetContentBytes()
	if totalBytes == 0 || t.trees[tableTrashInodes].Len() == 0 {
		return 0
	}
	for _, table := range contentTables {
		tree := t.trees[table]
		share += float64(tree.SizeBytes()) / float64(totalBytes) *
			tree.EstimateShare(trashSampleCount, func(key []byte) bool { return t.CheckRestorable(decodeNumber(key)) == 0 })
	}
	return share
}

// GetPrivateBytes returns the memory that the changes of a fork have added.
func (t *Tables) GetPrivateBytes() (byteCount int64) {
	for _, tree := range t.trees {
		byteCount += tree.GetPrivateBytes()
	}
	return byteCount
}

// TrashPosition identifies a row of the trash.
type TrashPosition struct {
	// Sequence is zero for no row.
	Sequence uint64
	// RemovalTime is a wall time in nanoseconds. It only orders the rows of different partitions.
	RemovalTime int64
}

// SeekTrash returns the oldest row of the trash whose sequence is at least sequence.
func (t *Tables) SeekTrash(sequence uint64) TrashPosition {
	var cursor btree.Cursor
	key := encodeNumber(sequence)
	if cursor.Seek(t.trees[tableTrashOrder], key[:]); !cursor.Valid() {
		return TrashPosition{}
	}
	row := decodeTrashRow(cursor.Key(), cursor.Value())
	if row.table == tableTrashEntries {
		return TrashPosition{row.sequence, t.GetTrashEntry(row.number, row.sequence).GetRemovalTime()}
	}
	attributes, _ := t.getTrashInode(row.number)
	return TrashPosition{row.sequence, attributes.ChangeTime}
}

// MeasureTrashedContents returns the bytes of the values and extents that leave with the row of the trash at sequence. It stops
// counting at maxBytes.
func (t *Tables) MeasureTrashedContents(sequence uint64, maxBytes int64) (byteCount int64) {
	key := encodeNumber(sequence)
	value, found := t.trees[tableTrashOrder].Get(key[:])
	if !found {
		return 0
	}
	if row := decodeTrashRow(key[:], value); row.table == tableTrashInodes {
		var cursor btree.Cursor
		prefix := encodeNumber(row.number)
		for _, table := range contentTables {
			for cursor.Seek(t.trees[table], prefix[:]); isAtPrefix(&cursor, prefix[:]) && byteCount < maxBytes; cursor.Next() {
				byteCount += int64(len(cursor.Key()) + len(cursor.Value()))
			}
		}
	}
	return byteCount
}

// GetTrashSequence returns the sequence of the newest row that has entered the trash.
func (t *Tables) GetTrashSequence() uint64 { return t.trashSequence }

// GetTrashRetentionSeconds returns the value of SetTrashRetention.
func (t *Tables) GetTrashRetentionSeconds() uint64 { return t.trashRetentionSeconds }

// AddsUndoRows reports whether steps may save the former value of a row for the newest snapshot.
func (t *Tables) AddsUndoRows(steps []*pb.Step) bool {
	if len(t.snapshots) == 0 {
		return false
	}
	newest := t.snapshots[len(t.snapshots)-1]
	isUnsaved := func(table int, key []byte) bool {
		var buffer undoKeyBuffer
		return !t.hasRow(tableUndo, buffer.encode(newest.Id, table, key))
	}
	for _, step := range steps {
		if step.Inode >= newest.NextInode {
			continue
		}
		var buffer keyBuffer
		switch key := buffer.encode(step.Inode, step.Name); step.Kind {
		case pb.StepKind_STEP_KIND_SET_DENTRY:
			isOld := func(number uint64) bool { return number != 0 && !Range{newest.NextInode, t.limit}.Contains(number) }
			if (isOld(step.Child) || isOld(t.GetDentry(step.Inode, step.Name).Number)) && isUnsaved(tableDentries, key) {
				return true
			}
		case pb.StepKind_STEP_KIND_SET_ATTRIBUTES, pb.StepKind_STEP_KIND_RELINK_INODE:
			if isUnsaved(tableInodes, key[:numberSize]) {
				return true
			}
		case pb.StepKind_STEP_KIND_CHANGE_EXTENTS, pb.StepKind_STEP_KIND_SET_XATTR, pb.StepKind_STEP_KIND_REMOVE_XATTR:
			return true
		}
	}
	return false
}

func (t *Tables) hasRow(table int, key []byte) bool {
	_, found := t.trees[table].Get(key)
	return found
}
