package namespace

import (
	"encoding/binary"
	"fmt"
	"math"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// The trash keeps removed dentries in the partition of their directory, and deleted inodes in their own, so that a removal
// needs no further participant. Each row has a sequence, and expires by itself:
//
//	tableTrashEntries: directory, sequence -> pb.TrashEntry
//	tableTrashInodes:  number -> sequence: uvarint | inode.Attributes; the values and the extents stay in their tables
//	tableTrashOrder:   sequence -> start of its age: uvarint | table: uvarint | directory or number: uvarint
//
// journal/trash.md has the reasons.

// The age of the trash advances in steps, so that an idle partition seldom commits. These are part of the log's semantics.
const trashStepCount, minTrashStepSeconds = 256, 5

// maxTrashEntrySize bounds an encoded pb.TrashEntry, of which only a file is temporary, and only a directory has an inner removal.
const maxTrashEntrySize = inode.MaxNameLength + 72

// SetTrashRetention turns the trash off for zero seconds. Before EnableExtents it is always off.
func (t *Tables) SetTrashRetention(seconds uint64) { t.trashRetentionSeconds = seconds }

func (t *Tables) keepsTrash() bool { return t.trashRetentionSeconds > 0 && t.contents != nil }

// PurgeDisabledTrash selects every row for deletion if the trash is off, so that a later retention keeps none of them.
func (t *Tables) PurgeDisabledTrash() {
	if !t.keepsTrash() && t.TrashRowCount() > 0 {
		t.editContentsState().PurgedTrashSequence = t.trashSequence
	}
}

func (t *Tables) getTrashStepSeconds() uint64 {
	return max(t.trashRetentionSeconds/trashStepCount, minTrashStepSeconds)
}

// GetTrashStep returns the most that one call of AgeTrash adds, or zero if the trash is empty.
func (t *Tables) GetTrashStep() time.Duration {
	return time.Duration(min(t.TrashRowCount(), 1)) * time.Duration(t.getTrashStepSeconds()) * time.Second
}

// AgeTrash adds serving time to the age of every row.
func (t *Tables) AgeTrash(elapsed time.Duration) {
	if t.TrashRowCount() > 0 && elapsed > 0 {
		t.editContentsState().TrashAgeSeconds += uint64(min(elapsed, t.GetTrashStep()) / time.Second)
	}
}

// TrashRowCount returns the count of dentries and inodes in the trash.
func (t *Tables) TrashRowCount() int { return t.trees[tableTrashOrder].Len() }

// appendTrashOrder returns the sequence of a new row.
func (t *Tables) appendTrashOrder(table int, number uint64) uint64 {
	t.trashSequence++
	start := t.contents.TrashAgeSeconds + t.getTrashStepSeconds() // The next step includes time before now.
	t.putTrashRow(trashRow{t.trashSequence, start, uint64(table), number})
	return t.trashSequence
}

// addTrashEntry precedes the step that removes or replaces a dentry, and the update of the directory's times.
func (t *Tables) addTrashEntry(step *pb.Step, now int64) {
	target := t.GetDentry(step.Inode, step.Name)
	directory, _ := t.GetInode(step.Inode)
	entry := pb.TrashEntry{
		Name: step.Name, Inode: target.Number, Type: uint32(target.Type), RemovalTime: now,
		RemoverUid: step.RemoverUid, DirectoryUid: directory.UID, DirectoryModifyTime: directory.ModifyTime,
		RemovalId: step.RemovalId, InnerRemovalId: step.InnerRemovalId, InnerRemovalCount: step.InnerRemovalCount, IsTemporary: step.IsTemporary,
		RemovalDepth: step.RemovalDepth, IsRecursiveRemoval: step.IsRecursiveRemoval,
	}
	t.putTrashEntry(step.Inode, t.appendTrashOrder(tableTrashEntries, step.Inode), &entry)
}

func (t *Tables) putTrashEntry(directory, sequence uint64, entry *pb.TrashEntry) {
	var buffer [maxTrashEntrySize]byte
	size, _ := entry.MarshalToSizedBufferVT(buffer[:]) // It has no error for a buffer of that size.
	key := encodePair(directory, sequence)
	t.putRow(tableTrashEntries, key[:], buffer[len(buffer)-size:])
}

func (t *Tables) markRestored(directory, sequence uint64) {
	if entry := t.GetTrashEntry(directory, sequence); entry != nil {
		entry.Sequence, entry.IsRestored = 0, true
		t.putTrashEntry(directory, sequence, entry)
	}
}

// GetTrashEntry returns nil if there is none.
func (t *Tables) GetTrashEntry(directory, sequence uint64) *pb.TrashEntry {
	key := encodePair(directory, sequence)
	if encoded := t.getValue(tableTrashEntries, key[:]); encoded != nil {
		return decodeTrashEntry(sequence, encoded)
	}
	return nil
}

func decodeTrashEntry(sequence uint64, encoded []byte) *pb.TrashEntry {
	entry := &pb.TrashEntry{Sequence: sequence}
	if err := entry.UnmarshalVT(encoded); err != nil {
		panic(fmt.Sprintf("trash entry %d in memory: %v", sequence, err))
	}
	return entry
}

func (t *Tables) deleteTrashEntry(directory, sequence uint64) {
	if key := encodePair(directory, sequence); t.deleteRow(tableTrashEntries, key[:]) {
		t.deleteRow(tableTrashOrder, key[numberSize:])
	}
}

// mayRestore depends only on the time of the removal, so no later change of a directory reveals an entry to another user.
func mayRestore(caller *pb.Credentials, entry *pb.TrashEntry) bool {
	return isRoot(caller) || caller.Uid == entry.RemoverUid || caller.Uid == entry.DirectoryUid
}

func (t *Tables) listTrash(view ReadView, caller *pb.Credentials, read *pb.Read) *pb.TrashPage {
	view.CheckEntries(read.Inode)
	page, key := &pb.TrashPage{}, encodePair(read.Inode, read.StartOffset)
	var cursor btree.Cursor
	cursor.Seek(t.trees[tableTrashEntries], key[:])
	for remaining := getPageLimit(read); isAtPrefix(&cursor, key[:numberSize]); remaining-- {
		switch entry := decodeTrashEntry(decodeNumber(cursor.Key()[numberSize:]), cursor.Value()); {
		case remaining == 0:
			page.NextSequence = entry.Sequence
			return page
		case mayRestore(caller, entry):
			page.Entries = append(page.Entries, entry)
		default:
			if !entry.IsRestored {
				page.HiddenCount++
			}
			page.HiddenEntries = append(page.HiddenEntries, &pb.HiddenTrashEntry{NameHash: inode.HashName(entry.Name), Entry: &pb.TrashEntry{
				Sequence: entry.Sequence, RemovalTime: entry.RemovalTime, IsRestored: entry.IsRestored, RemovalId: entry.RemovalId, IsTemporary: entry.IsTemporary,
				RemovalDepth: entry.RemovalDepth,
			}})
		}
		cursor.Next()
	}
	return page
}

func (t *Tables) addTrashInode(number uint64, attributes *inode.Attributes) {
	t.putTrashInode(number, t.appendTrashOrder(tableTrashInodes, number), attributes)
}

func (t *Tables) putTrashInode(number, sequence uint64, attributes *inode.Attributes) {
	var buffer [binary.MaxVarintLen64 + inode.MaxEncodedSize]byte
	key := encodeNumber(number)
	t.putRow(tableTrashInodes, key[:], attributes.Append(binary.AppendUvarint(buffer[:0], sequence)))
}

// getTrashInode returns a sequence of zero if the inode is not in the trash.
func (t *Tables) getTrashInode(number uint64) (attributes inode.Attributes, sequence uint64) {
	key := encodeNumber(number)
	encoded := t.getValue(tableTrashInodes, key[:])
	if encoded == nil {
		return attributes, 0
	}
	sequence, size := binary.Uvarint(encoded)
	if err := attributes.Decode(encoded[size:]); err != nil {
		panic(fmt.Sprintf("inode %d in the trash: %v", number, err))
	}
	return attributes, sequence
}

// GetTrashInode returns the attributes of an inode in the trash.
func (t *Tables) GetTrashInode(number uint64) (attributes inode.Attributes, found bool) {
	attributes, sequence := t.getTrashInode(number)
	return attributes, sequence != 0
}

// CheckRestorable returns ENOENT unless the inode is in the trash.
func (t *Tables) CheckRestorable(number uint64) syscall.Errno {
	key := encodeNumber(number)
	return errnoUnless(t.getValue(tableTrashInodes, key[:]) != nil, syscall.ENOENT)
}

// takeTrashInode removes the rows of an inode from the trash. Its values and extents stay.
func (t *Tables) takeTrashInode(number uint64) (attributes inode.Attributes, found bool) {
	attributes, sequence := t.getTrashInode(number)
	key, orderKey := encodeNumber(number), encodeNumber(sequence)
	t.deleteRow(tableTrashOrder, orderKey[:])
	return attributes, t.deleteRow(tableTrashInodes, key[:])
}

// trashRow is one row of tableTrashOrder.
type trashRow struct{ sequence, start, table, number uint64 }

func decodeTrashRow(key, value []byte) trashRow {
	row := trashRow{sequence: decodeNumber(key)}
	decodeUvarints(value, &row.start, &row.table, &row.number)
	return row
}

func (t *Tables) putTrashRow(row trashRow) {
	var buffer [3 * binary.MaxVarintLen64]byte
	key := encodeNumber(row.sequence)
	t.putRow(tableTrashOrder, key[:], binary.AppendUvarint(append(binary.AppendUvarint(buffer[:0], row.start), byte(row.table)), row.number))
}

// TrashExpiry selects the rows that leave the trash, oldest first.
type TrashExpiry struct {
	// The rows up to PurgedSequence leave whatever their age.
	PurgedSequence uint64
	// IgnoresAge keeps the rows that only their age would select.
	IgnoresAge bool
	// RecordsCutoff sets pb.ContentsState.trash_cutoff_time for PurgedSequence.
	RecordsCutoff bool
	// IsLocked reports whether an intent may restore an inode. No later row leaves meanwhile.
	IsLocked func(number uint64) bool
}

func (t *Tables) findExpiredTrash(expiry TrashExpiry) (row trashRow, found bool) {
	if t.TrashRowCount() == 0 {
		return row, false
	}
	var cursor btree.Cursor
	cursor.Seek(t.trees[tableTrashOrder], nil)
	row = decodeTrashRow(cursor.Key(), cursor.Value())
	isDue := row.sequence <= max(expiry.PurgedSequence, t.contents.PurgedTrashSequence) ||
		!expiry.IgnoresAge && (!t.keepsTrash() || row.start+t.trashRetentionSeconds <= t.contents.TrashAgeSeconds)
	return row, isDue && (row.table != tableTrashInodes || !expiry.IsLocked(row.number))
}

// GetTrashCutoff returns a sequence up to which the trash has at most rowCount rows. For all rows it is the latest.
func (t *Tables) GetTrashCutoff(rowCount int) uint64 {
	switch rowCount {
	case 0:
		return 0
	case t.TrashRowCount():
		return t.trashSequence
	}
	var cursor btree.Cursor
	cursor.Seek(t.trees[tableTrashOrder], nil)
	return decodeNumber(cursor.Key()) + uint64(rowCount) - 1
}

// HasExpiredTrash reports whether ExpireTrash would remove a row.
func (t *Tables) HasExpiredTrash(expiry TrashExpiry) bool {
	_, found := t.findExpiredTrash(expiry)
	return found
}

// ExpireTrash removes rows from the trash, until they and the extents of their inodes number rowLimit.
func (t *Tables) ExpireTrash(expiry TrashExpiry, rowLimit int) {
	if expiry.RecordsCutoff && expiry.PurgedSequence != 0 {
		t.recordTrashCutoff(expiry.PurgedSequence)
	}
	for rowLimit > 0 {
		row, found := t.findExpiredTrash(expiry)
		if !found {
			return
		}
		if rowLimit--; row.table == tableTrashEntries {
			t.deleteTrashEntry(row.number, row.sequence)
			continue
		}
		attributes, _ := t.takeTrashInode(row.number)
		rowLimit -= t.discardInode(row.number, &attributes, row.start+removedSeconds > t.contents.TrashAgeSeconds)
	}
}

func (t *Tables) recordTrashCutoff(purgedSequence uint64) {
	oldest := t.SeekTrash(0)
	if oldest.Sequence == 0 || oldest.Sequence > purgedSequence {
		return
	}
	// A restored inode leaves a gap, so the time may be that of a later row.
	if cutoffTime := max(t.SeekTrash(purgedSequence).RemovalTime, oldest.RemovalTime); cutoffTime > t.contents.TrashCutoffTime {
		t.editContentsState().TrashCutoffTime = cutoffTime
	}
}

// ExpireDueTrash removes every row that is too old or was purged, regardless of intents.
func (t *Tables) ExpireDueTrash() {
	t.ExpireTrash(TrashExpiry{IsLocked: func(uint64) bool { return false }}, math.MaxInt)
}

// hasPurgedTrash reports whether rows remain that ContentsControl.purge_trash has selected.
func (t *Tables) hasPurgedTrash() bool {
	return t.HasExpiredTrash(TrashExpiry{IgnoresAge: true, IsLocked: func(uint64) bool { return false }})
}
