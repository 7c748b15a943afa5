package namespace

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"

	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// recordKind is the first byte of a record. Records are the content of the tables in a dump, and do not
// depend on how the tables are stored. docs/formats.md has the encoding.
type recordKind byte

const (
	recordInode recordKind = iota + 1
	recordDentry
	recordSymlinkTarget
	recordLayout
	recordXattr
	recordDeleted
	recordExtent
	recordExtentCount
	recordQuota
	recordTrashAge // This and the following are in historyrecords.go.
	recordTrashEntry
	recordTrashInode
	recordUndo
	recordSnapshot
)

// recordChunkSize is the size at which a chunk takes no further record.
const recordChunkSize = 192 << 10

// ErrMalformedRecord reports a record that Tables.Records cannot have produced.
var ErrMalformedRecord = errors.New("malformed record")

type record struct {
	kind        recordKind
	number      uint64
	name, value []byte
}

// Records iterates over chunks of encoded records, each valid until the next. A chunk decodes by itself.
// The retention of inodes, the queue of objects and the edge records are omitted. The tables must have no removed inode,
// and no snapshot that is pending or deleted.
func (t *Tables) Records() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var chunk []byte
		var previous record
		aclIDs := map[uint64]bool{}
		for current := range t.iterateRecords {
			t.addACLsToRecord(&current, aclIDs)
			shared := 0
			for shared < min(len(current.name), len(previous.name)) && current.name[shared] == previous.name[shared] {
				shared++
			}
			chunk = binary.AppendVarint(append(chunk, byte(current.kind)), int64(current.number-previous.number))
			chunk = append(append(chunk, byte(shared), byte(len(current.name)-shared)), current.name[shared:]...)
			chunk = append(binary.AppendUvarint(chunk, uint64(len(current.value))), current.value...)
			previous.number, previous.name = current.number, append(previous.name[:shared], current.name[shared:]...)
			if len(chunk) >= recordChunkSize {
				if !yield(chunk) {
					return
				}
				chunk, previous = chunk[:0], record{}
				clear(aclIDs)
			}
		}
		if len(chunk) > 0 {
			yield(chunk)
		}
	}
}

func (t *Tables) iterateRecords(yield func(record) bool) {
	var cursor btree.Cursor
	for _, table := range []struct {
		index int
		kind  recordKind
	}{
		{tableInodes, recordInode}, {tableDentries, recordDentry}, {tableDeleted, recordDeleted},
		{tableExtents, recordExtent}, {tableExtentCounts, recordExtentCount}, {tableQuotas, recordQuota},
	} {
		for cursor.Seek(t.trees[table.index], nil); cursor.Valid(); cursor.Next() {
			if table.index == tableExtentCounts && cursor.Value()[0] <= 1 {
				continue // The next change of the file builds its object index again.
			}
			if key := cursor.Key(); !yield(record{table.kind, decodeNumber(key), key[numberSize:], cursor.Value()}) {
				return
			}
		}
	}
	var prefix, value []byte
	for cursor.Seek(t.trees[tableValues], nil); cursor.Valid(); {
		// The prefix ends with the NUL after the name.
		prefix, value = append(prefix[:0], cursor.Key()[:len(cursor.Key())-valueKeySuffixSize+1]...), value[:0]
		for ; isAtPrefix(&cursor, prefix); cursor.Next() {
			value = append(value, cursor.Value()...)
		}
		if !yield(record{recordSymlinkTarget + recordKind(prefix[numberSize]), decodeNumber(prefix), prefix[numberSize+1 : len(prefix)-1], value}) {
			return
		}
	}
	if t.iterateTrashRecords(yield) {
		t.iterateSnapshotRecords(yield)
	}
}

// PutRecords stores a chunk of records, whose inode numbers must be in [start, limit), and returns the
// highest of them. Storing a chunk again changes nothing.
func (t *Tables) PutRecords(chunk []byte, start, limit uint64) (highestNumber uint64, err error) {
	var buffer keyBuffer
	current := record{name: make([]byte, 0, 2*inode.MaxNameLength)}
	snapshots := t.snapshots // A repeated chunk must not save undo rows.
	t.snapshots = nil
	defer func() { t.snapshots = snapshots }()
	for len(chunk) > 0 {
		if chunk = current.decodeNext(chunk); chunk == nil || !current.isValid() || current.kind >= recordExtent && t.contents == nil ||
			current.hasInodeNumber() && (current.number < start || current.number >= limit) {
			return highestNumber, ErrMalformedRecord
		}
		if current.hasInodeNumber() {
			highestNumber = max(highestNumber, current.number)
		}
		switch current.kind {
		case recordTrashAge:
			t.editContentsState().TrashAgeSeconds = current.number
		case recordTrashEntry, recordTrashInode:
			if !t.putTrashRecord(&current) {
				return highestNumber, ErrMalformedRecord
			}
		case recordUndo:
			key, value := current.decodeUndoRow()
			t.putRow(tableUndo, key, value)
		case recordSnapshot:
			snapshots = appendSnapshot(snapshots, decodeSnapshotRecord(current.value))
		case recordInode:
			if !t.isInodeRecordValid(current.value) {
				return highestNumber, ErrMalformedRecord
			}
			t.putInodeWithACLs(current.number, current.value)
		case recordDentry:
			t.setDentry(current.number, current.name, inode.DecodeReference(current.value))
		case recordDeleted:
			t.putRow(tableDeleted, buffer.encode(current.number, nil), nil)
		case recordExtent:
			t.putRow(tableExtents, buffer.encode(current.number, current.name), current.value)
		case recordQuota:
			t.putRow(tableQuotas, buffer.encode(current.number, nil), current.value)
		case recordExtentCount:
			t.putRow(tableExtentCounts, buffer.encode(current.number, current.name), current.value)
		default:
			t.putValue(current.number, valueKind(current.kind-recordSymlinkTarget), current.name, current.value)
		}
	}
	return highestNumber, nil
}

// decodeNext replaces r with the record that follows it at the start of chunk. It returns the rest of
// chunk, which is nil if the record is truncated.
func (r *record) decodeNext(chunk []byte) []byte {
	delta, size := binary.Varint(chunk[1:])
	if size <= 0 || len(chunk) < size+3 {
		return nil
	}
	r.kind, r.number = recordKind(chunk[0]), r.number+uint64(delta)
	shared, suffixLength, chunk := int(chunk[size+1]), int(chunk[size+2]), chunk[size+3:]
	if shared > len(r.name) || suffixLength > len(chunk) {
		return nil
	}
	r.name, chunk = append(r.name[:shared], chunk[:suffixLength]...), chunk[suffixLength:]
	valueLength, size := binary.Uvarint(chunk)
	if size <= 0 || valueLength > uint64(len(chunk)-size) {
		return nil
	}
	r.value = chunk[size:][:valueLength]
	return chunk[size+len(r.value):]
}

func (r *record) isValid() bool {
	switch r.kind {
	case recordInode:
		return len(r.name) == 0
	case recordDentry:
		return validateName(r.name) == 0 && inode.DecodeReference(r.value).Number != 0
	case recordSymlinkTarget:
		return len(r.name) == 0 && len(r.value) > 0 && len(r.value) <= inode.MaxPathLength && bytes.IndexByte(r.value, 0) < 0
	case recordLayout:
		return len(r.name) == 0 && len(r.value) <= inode.MaxValueLength
	case recordXattr:
		return validateXattrName(r.name) == 0 && len(r.value) <= inode.MaxValueLength
	case recordDeleted:
		return len(r.name) == 0 && len(r.value) == 0
	case recordExtent:
		if len(r.name) != numberSize {
			return false
		}
		_, isValid := decodeExtent(decodeNumber(r.name), r.value)
		return isValid
	case recordQuota:
		var quota Usage
		return len(r.name) == 0 && len(r.value) <= 2*binary.MaxVarintLen64 && decodeUvarints(r.value, &quota.Bytes, &quota.InodeCount) && quota != Usage{}
	case recordExtentCount:
		var count uint64
		return len(r.name) == numberSize && decodeUvarints(r.value, &count) && count > 1
	case recordTrashAge:
		return len(r.name)+len(r.value) == 0
	case recordTrashEntry, recordTrashInode:
		return len(r.name) == 2*numberSize && decodeNumber(r.name[numberSize:]) != 0
	case recordUndo:
		key, _ := r.decodeUndoRow()
		return key != nil
	case recordSnapshot:
		return len(r.name) == 0 && r.number == 0 && decodeSnapshotRecord(r.value) != nil
	default:
		return false
	}
}
